import {
  computeHash,
  decode,
  encodeInt64,
  encodeList,
  encodeString8,
  encodeTag,
  encodeUnsigned,
  FORMAT_VERSION,
  validateAccount,
  validateCurrency,
  validateName,
} from "./codec.js";
import { encodeValidator, MAX_DECIMALS, MAX_TOTAL_STAKE, readEpoch, validatePeerAddress, type Epoch } from "./epoch.js";
import { requireFormat } from "./errors.js";
import { hasSmallOrder } from "./keys.js";
import { getAccountOwner } from "./operation.js";
import { readRestarts, type RestartRecord } from "./restart.js";
import { parseStrictJson, type JsonValue } from "./strict_json.js";

/** The root of trust. */
export interface Genesis {
  chainId: Buffer;
  epoch: Epoch;
  timeMs: bigint;
  pipelineDepth: number;
  /** The restart records after forks, oldest first. */
  restarts?: RestartRecord[];
}

const MAX_PIPELINE_DEPTH = 8n;
const MAX_PAYMENT_KEYS = 16;
const MAX_QUOTA = 1n << 50n;
const MAX_ID_RETENTION_MS = 10n * 366n * 24n * 3_600_000n;
const NANOSECONDS_BY_UNIT: Record<string, number> = { ns: 1, us: 1e3, µs: 1e3, ms: 1e6, s: 1e9, m: 60e9, h: 3600e9 };

function parseKey(text: string): Buffer {
  requireFormat(/^[0-9a-f]{64}$/i.test(text), `public key ${JSON.stringify(text)} must have 64 hexadecimal digits`);
  const key = Buffer.from(text, "hex");
  requireFormat(!hasSmallOrder(key), `public key ${text} has small order`);
  return key;
}

function parseTimeMs(text: string): bigint {
  const [, dateTime] = /^(\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d)(\.\d+)?(Z|[+-]\d\d:\d\d)$/.exec(text) ?? [];
  const timeMs = Date.parse(text);
  // Date.parse turns 30 February into a day of March.
  const isValid = dateTime && !Number.isNaN(timeMs) && new Date(`${dateTime}Z`).toISOString().startsWith(dateTime);
  requireFormat(isValid, `time ${JSON.stringify(text)} must follow RFC 3339`);
  return BigInt(timeMs);
}

function parseDurationMs(text: string, minimumMs: bigint, maximumMs: bigint): bigint {
  const term = /(?=\.?\d)(\d*)(?:\.(\d*))?(ns|us|µs|ms|s|m|h)/g;
  const isDuration = text === "0" || (text !== "" && text.replace(term, "") === "");
  requireFormat(isDuration, `duration ${JSON.stringify(text)} must have a form such as "1h30m" or "1.5s"`);
  let nanoseconds = 0n;
  for (const [, whole, fraction = "", unit] of text.matchAll(term)) {
    nanoseconds += (BigInt(whole + fraction) * BigInt(NANOSECONDS_BY_UNIT[unit!]!)) / 10n ** BigInt(fraction.length);
  }
  const durationMs = nanoseconds / 1_000_000n;
  requireFormat(
    durationMs >= minimumMs && durationMs <= maximumMs,
    `duration ${text} must be from ${minimumMs} to ${maximumMs} ms`,
  );
  return durationMs;
}

function encodeParameters(value: JsonValue): Buffer {
  const parameters = value.readObject(["protocol_version", "max_block_bytes", "min_block_interval", "id_retention"]);
  return Buffer.concat([
    encodeUnsigned(4, Number(parameters.protocol_version.readInteger(1n, 2n ** 32n - 1n))),
    encodeUnsigned(4, Number(parameters.max_block_bytes.readInteger(512n << 10n, 8n << 20n))),
    encodeInt64(parameters.min_block_interval.parseString((text) => parseDurationMs(text, 0n, 2000n))),
    encodeInt64(parameters.id_retention.parseString((text) => parseDurationMs(text, 1000n, MAX_ID_RETENTION_MS))),
  ]);
}

function readName(field: string, value: JsonValue): string {
  return value.parseString((text) => validateName(field, text));
}

function encodePaymentKeys(value: JsonValue): Buffer {
  const keys = value.readList().map((key) => key.parseString(parseKey));
  value.requireValid(
    keys.length > 0 && keys.length <= MAX_PAYMENT_KEYS,
    `a signer must have 1 to ${MAX_PAYMENT_KEYS} payment keys`,
  );
  return encodeList(keys);
}

/** Encodes the records of a genesis file in its order, and checks the references between them. */
class RecordEncoder {
  /** The kind and name of each record so far. */
  readonly #defined = new Set<string>();

  constructor(private readonly checksPorts: boolean) {}

  encodeCurrency(value: JsonValue): Buffer {
    const currency = value.readObject(["code", "decimals"]);
    const code = this.#defineName("currency", currency.code.parseString(validateCurrency), value);
    const decimals = currency.decimals.readInteger(0n, BigInt(MAX_DECIMALS));
    return Buffer.concat([encodeString8(code), encodeUnsigned(1, Number(decimals))]);
  }

  encodeFirm(value: JsonValue): { site: string; encodedValidator: Buffer; encodedKeys: Buffer } {
    const firm = value.readObject(["name", "site", "stake", "consensus_key", "peer_address", "payment_keys"]);
    const validator = {
      name: this.#defineName("firm", readName("firm", firm.name), value),
      site: readName("site", firm.site),
      stake: firm.stake.readInteger(1n, MAX_TOTAL_STAKE),
      consensusKey: firm.consensus_key.parseString(parseKey),
      peerAddress: firm.peer_address.parseString(validatePeerAddress),
    };
    this.#defineName("signer", validator.name, value);
    this.#defineName("consensus key", validator.consensusKey.toString("hex"), value);
    const port = validator.peerAddress.split(":").at(-1)!;
    const isPortValid = !this.checksPorts || (port[0] !== "0" && Number(port) <= 65_535);
    firm.peer_address.requireValid(
      isPortValid,
      `peer_address has the port ${port}; expected 1 to 65535 with no leading zero`,
    );
    return {
      site: validator.site,
      encodedValidator: encodeValidator(validator),
      encodedKeys: encodePaymentKeys(firm.payment_keys),
    };
  }

  encodeIssuer(value: JsonValue): Buffer {
    const issuer = value.readObject(["name", "currencies", "payment_keys"]);
    return Buffer.concat([
      encodeString8(this.#defineName("signer", readName("issuer", issuer.name), value)),
      encodeList(issuer.currencies.readList().map((currency) => this.#encodeCurrencyReference(currency))),
      encodePaymentKeys(issuer.payment_keys),
    ]);
  }

  encodeParticipant(value: JsonValue): Buffer {
    const participant = value.readObject(["name", "sponsor", "payment_keys"]);
    const name = this.#defineName("signer", readName("participant", participant.name), value);
    const sponsor = readName("sponsor", participant.sponsor);
    participant.sponsor.requireValid(this.#defined.has(`firm ${sponsor}`), `sponsor ${sponsor} is not in firms`);
    this.#defineName("participant", name, value);
    return Buffer.concat([encodeString8(name), encodeString8(sponsor), encodePaymentKeys(participant.payment_keys)]);
  }

  /** The validators check the names and the values. */
  encodeQuota(value: JsonValue): Buffer {
    const quota = value.readObject(["member", "name", "value"]);
    const member = quota.member.isAbsent() ? "" : quota.member.readString();
    const name = quota.name.readString();
    value.requireValid(
      (member === "" || this.#defined.has(`signer ${member}`)) && /^[a-z_]{1,32}$/.test(name),
      `quota ${JSON.stringify(name)} is malformed or names no member`,
    );
    this.#defineName("quota", `${name} of ${member || "all members"}`, value);
    return Buffer.concat([
      encodeString8(member),
      encodeString8(name),
      encodeInt64(quota.value.readInteger(1n, MAX_QUOTA)),
    ]);
  }

  encodeAccount(value: JsonValue): Buffer {
    const { account, currency, balance } = value.readObject(["account", "currency", "balance"]);
    const name = this.#defineName(
      "account",
      account.parseString((text) => validateAccount("account", text)),
      account,
    );
    account.requireValid(
      ["firm", "participant"].some((kind) => this.#defined.has(`${kind} ${getAccountOwner(name)}`)),
      `account ${name} names a firm that is not in firms`,
    );
    return Buffer.concat([
      encodeString8(name),
      this.#encodeCurrencyReference(currency),
      encodeInt64(balance.readQuotedInteger()),
    ]);
  }

  encodeEncryptionKey(value: JsonValue): Buffer {
    const { member, key } = value.readObject(["member", "key"]);
    const name = this.#defineName("encryption key of", readName("member", member), value);
    value.requireValid(this.#defined.has(`signer ${name}`), `member ${name} is no firm, issuer or participant`);
    return Buffer.concat([encodeString8(name), key.parseString(parseKey)]);
  }

  #defineName(kind: string, name: string, value: JsonValue): string {
    value.requireValid(!this.#defined.has(`${kind} ${name}`), `${kind} ${name} is repeated`);
    this.#defined.add(`${kind} ${name}`);
    return name;
  }

  #encodeCurrencyReference(value: JsonValue): Buffer {
    const code = value.readString();
    value.requireValid(this.#defined.has(`currency ${code}`), `currency ${JSON.stringify(code)} is not in currencies`);
    return encodeString8(code);
  }
}

/** Validates a genesis file, and computes its chain ID and epoch 0. A FormatError names its line. */
export function parseGenesis(text: string): Genesis {
  const genesis = parseStrictJson(text).readObject([
    "version",
    "name",
    "time",
    "pipeline_depth",
    "parameters",
    "sites",
    "currencies",
    "firms",
    "issuers",
    "accounts",
    "encryption_keys",
    "participants",
    "quotas",
    "restarts",
  ]);
  const version = Number(genesis.version.readInteger());
  genesis.version.requireValid(
    version === FORMAT_VERSION,
    `version is ${version}; this release supports ${FORMAT_VERSION}`,
  );
  const pipelineDepth = Number(genesis.pipeline_depth.readInteger(1n, MAX_PIPELINE_DEPTH));
  const parameters = encodeParameters(genesis.parameters);
  // A chain that began on protocol 1 cannot correct its genesis.
  const records = new RecordEncoder(parameters.readUInt32BE() >= 2);
  const sites = genesis.sites.readList().map((site) => readName("site", site));
  const currencies = encodeList(genesis.currencies.readList().map((currency) => records.encodeCurrency(currency)));
  const firms = genesis.firms.readList().map((firm) => records.encodeFirm(firm));
  const issuers = genesis.issuers.readList().map((issuer) => records.encodeIssuer(issuer));
  const participants = genesis.participants.readList().map((participant) => records.encodeParticipant(participant));
  const quotas = genesis.quotas.readList().map((quota) => records.encodeQuota(quota));
  const hasProtocol5Fields = participants.length + quotas.length > 0;
  genesis.parameters.requireValid(
    !hasProtocol5Fields || parameters.readUInt32BE() >= 5,
    "participants and quotas require protocol_version 5",
  );
  const encryptionKeys = genesis.encryption_keys.readList().map((key) => records.encodeEncryptionKey(key));
  const timeMs = genesis.time.parseString(parseTimeMs);
  const chainId = computeHash(
    encodeTag("genesis"),
    encodeString8(readName("name", genesis.name)),
    encodeInt64(timeMs),
    encodeUnsigned(1, pipelineDepth),
    parameters,
    encodeList(sites.map(encodeString8)),
    currencies,
    encodeList(firms.map((firm) => Buffer.concat([firm.encodedValidator, firm.encodedKeys]))),
    encodeList(issuers),
    encodeList(genesis.accounts.readList().map((account) => records.encodeAccount(account))),
    ...(encryptionKeys.length > 0 || hasProtocol5Fields ? [encodeList(encryptionKeys)] : []),
    ...(hasProtocol5Fields ? [encodeList(participants), encodeList(quotas)] : []),
  );
  const usedSites = firms.map(({ site }) => site);
  const epochSites = [...new Set([...sites, ...usedSites])].filter((site) => usedSites.includes(site));
  const encodedEpoch = Buffer.concat([
    encodeUnsigned(1, FORMAT_VERSION),
    encodeInt64(0n),
    encodeInt64(1n),
    parameters,
    encodeList(epochSites.map(encodeString8)),
    encodeList(firms.map(({ encodedValidator }) => encodedValidator)),
    currencies,
  ]);
  const epoch = genesis.firms.runCheck(() => decode(encodedEpoch, readEpoch));
  return { chainId, timeMs, pipelineDepth, epoch, restarts: readRestarts(genesis.restarts, chainId) };
}
