import { parse, isLosslessNumber } from "lossless-json";
import {
  computeHash,
  decode,
  encodeInt64,
  encodeList,
  encodeString8,
  encodeTag,
  encodeUnsigned,
  FORMAT_VERSION,
} from "./codec.js";
import { encodeValidator, readEpoch, type Epoch } from "./epoch.js";
import { FormatError, requireFormat } from "./errors.js";

/** The root of trust. */
export interface Genesis {
  chainId: Buffer;
  epoch: Epoch;
}

/** A JSON object whose keys are all known. An absent or null member has its type's zero value. */
class Members<Key extends string> {
  readonly #values: Record<string, unknown>;

  constructor(value: unknown, keys: readonly Key[]) {
    requireFormat(
      typeof value === "object" && value !== null && !Array.isArray(value),
      `expected an object with the keys ${keys.join(", ")}`,
    );
    this.#values = { ...value };
    for (const key of Object.keys(value))
      requireFormat(keys.includes(key as Key), `genesis key ${JSON.stringify(key)} is unknown`);
  }

  getValue(key: Key): unknown {
    return this.#values[key];
  }

  getString(key: Key, fallback = ""): string {
    return requireString(this.#values[key] ?? fallback);
  }

  getInteger(key: Key): bigint {
    const value = this.#values[key] ?? null;
    requireFormat(value === null || isLosslessNumber(value), `${key} must be a number`);
    return parseInteger(key, value?.toString() ?? "0");
  }

  getList<T>(key: Key, convert: (element: unknown) => T): T[] {
    const value = this.#values[key] ?? [];
    requireFormat(Array.isArray(value), `${key} must be an array`);
    return value.map((element) => convert(element));
  }
}

function requireString(value: unknown): string {
  requireFormat(typeof value === "string", `${String(value)} must be a string`);
  return value;
}

function parseInteger(field: string, text: string): bigint {
  requireFormat(/^\d+$/.test(text), `${field} ${text} must be a non-negative integer`);
  return BigInt(text);
}

function parseKey(value: unknown): Buffer {
  const text = requireString(value);
  requireFormat(/^[0-9a-f]{64}$/i.test(text), `public key ${JSON.stringify(text)} must have 64 hexadecimal digits`);
  return Buffer.from(text, "hex");
}

function parseTimeMs(text: string): bigint {
  const timeMs = Date.parse(text);
  requireFormat(
    /^\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d+)?(Z|[+-]\d\d:\d\d)$/.test(text) && !Number.isNaN(timeMs),
    `time ${JSON.stringify(text)} must follow RFC 3339`,
  );
  return BigInt(timeMs);
}

const NANOSECONDS_BY_UNIT: Record<string, number> = { ns: 1, us: 1e3, µs: 1e3, ms: 1e6, s: 1e9, m: 60e9, h: 3600e9 };

function parseDurationMs(text: string): bigint {
  const term = /(\d+)(?:\.(\d+))?(ns|us|µs|ms|s|m|h)/g;
  requireFormat(
    text === "0" || (text !== "" && text.replace(term, "") === ""),
    `duration ${JSON.stringify(text)} must have a form such as "1h30m" or "1.5s"`,
  );
  let nanoseconds = 0n;
  for (const [, whole, fraction = "", unit] of text.matchAll(term)) {
    nanoseconds += (BigInt(whole + fraction) * BigInt(NANOSECONDS_BY_UNIT[unit!]!)) / 10n ** BigInt(fraction.length);
  }
  return nanoseconds / 1_000_000n;
}

function encodeParameters(value: unknown): Buffer {
  const parameters = new Members(value, ["protocol_version", "max_block_bytes", "min_block_interval", "id_retention"]);
  return Buffer.concat([
    encodeUnsigned(4, Number(parameters.getInteger("protocol_version"))),
    encodeUnsigned(4, Number(parameters.getInteger("max_block_bytes"))),
    encodeInt64(parseDurationMs(parameters.getString("min_block_interval"))),
    encodeInt64(parseDurationMs(parameters.getString("id_retention"))),
  ]);
}

function encodeCurrency(value: unknown): Buffer {
  const currency = new Members(value, ["code", "decimals"]);
  return Buffer.concat([
    encodeString8(currency.getString("code")),
    encodeUnsigned(1, Number(currency.getInteger("decimals"))),
  ]);
}

function parseFirm(value: unknown): { site: string; encodedValidator: Buffer; encodedKeys: Buffer } {
  const firm = new Members(value, ["name", "site", "stake", "consensus_key", "peer_address", "payment_keys"]);
  const validator = {
    name: firm.getString("name"),
    site: firm.getString("site"),
    stake: firm.getInteger("stake"),
    consensusKey: parseKey(firm.getString("consensus_key")),
    peerAddress: firm.getString("peer_address"),
  };
  return {
    site: validator.site,
    encodedValidator: encodeValidator(validator),
    encodedKeys: encodeList(firm.getList("payment_keys", parseKey)),
  };
}

function encodeIssuer(value: unknown): Buffer {
  const issuer = new Members(value, ["name", "currencies", "payment_keys"]);
  const currencies = issuer.getList("currencies", requireString).map(encodeString8);
  return Buffer.concat([
    encodeString8(issuer.getString("name")),
    encodeList(currencies),
    encodeList(issuer.getList("payment_keys", parseKey)),
  ]);
}

function encodeAccount(value: unknown): Buffer {
  const account = new Members(value, ["account", "currency", "balance"]);
  const balance = parseInteger("balance", account.getString("balance", "0"));
  return Buffer.concat([
    encodeString8(account.getString("account")),
    encodeString8(account.getString("currency")),
    encodeInt64(balance),
  ]);
}

function parseJson(text: string): unknown {
  try {
    return parse(text); // JSON.parse would round a stake above 2^53.
  } catch (error) {
    throw new FormatError(`parse genesis: ${String(error)}`);
  }
}

/** Computes the chain ID and epoch 0 of a genesis file. It does not check the ledger's references. */
export function parseGenesis(text: string): Genesis {
  const keys = [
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
  ] as const;
  const genesis = new Members(parseJson(text), keys);
  const version = Number(genesis.getInteger("version"));
  requireFormat(version === FORMAT_VERSION, `genesis version is ${version}; this release supports ${FORMAT_VERSION}`);
  const parameters = encodeParameters(genesis.getValue("parameters"));
  const sites = genesis.getList("sites", requireString);
  const firms = genesis.getList("firms", parseFirm);
  const currencies = encodeList(genesis.getList("currencies", encodeCurrency));
  const chainId = computeHash(
    encodeTag("genesis"),
    encodeString8(genesis.getString("name")),
    encodeInt64(parseTimeMs(genesis.getString("time", "0001-01-01T00:00:00Z"))),
    encodeUnsigned(1, Number(genesis.getInteger("pipeline_depth"))),
    parameters,
    encodeList(sites.map(encodeString8)),
    currencies,
    encodeList(firms.map((firm) => Buffer.concat([firm.encodedValidator, firm.encodedKeys]))),
    encodeList(genesis.getList("issuers", encodeIssuer)),
    encodeList(genesis.getList("accounts", encodeAccount)),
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
  return { chainId, epoch: decode(encodedEpoch, readEpoch) };
}
