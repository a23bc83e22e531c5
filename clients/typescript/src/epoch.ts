import {
  computeHash,
  encodeInt64,
  encodeString8,
  encodeTag,
  validateCurrency,
  validateName,
  type Reader,
} from "./codec.js";
import { requireFormat } from "./errors.js";
import { hasSmallOrder } from "./keys.js";

export interface Validator {
  name: string;
  site: string;
  stake: bigint;
  consensusKey: Buffer;
  peerAddress: string;
}

export interface Currency {
  code: string;
  /** One unit is 10 to this power minor units. */
  decimals: number;
}

/** The validator set from startHeight on, and the currencies. */
export interface Epoch {
  number: bigint;
  startHeight: bigint;
  parameters: { protocolVersion: number; maxBlockBytes: number; minBlockIntervalMs: number; idRetentionMs: number };
  validators: readonly Validator[];
  currencies: readonly Currency[];
  hash: Buffer;
}

export const MAX_TOTAL_STAKE = 2n ** 60n;
const MAX_CURRENCIES = 256;
export const MAX_DECIMALS = 18;

export function encodeValidator({ name, site, stake, consensusKey, peerAddress }: Validator): Buffer {
  return Buffer.concat([
    encodeString8(name),
    encodeString8(site),
    encodeInt64(stake),
    consensusKey,
    encodeString8(peerAddress),
  ]);
}

export function validatePeerAddress(address: string): string {
  const isValid = address.length <= 255 && /^([A-Za-z0-9._-]+|\[[A-Za-z0-9.:%_-]+\]):[0-9]{1,5}$/.test(address);
  requireFormat(isValid, `address ${JSON.stringify(address)} must be HOST:PORT of at most 255 bytes`);
  return address;
}

function readValidator(reader: Reader): Validator {
  const name = validateName("firm", reader.readString());
  const site = validateName("site", reader.readString());
  const validator = {
    name,
    site,
    stake: reader.readUint64(),
    consensusKey: reader.readFixed(32),
    peerAddress: validatePeerAddress(reader.readString()),
  };
  requireFormat(validator.stake > 0n, `firm ${name} has stake 0`);
  requireFormat(!hasSmallOrder(validator.consensusKey), `consensus key of firm ${name} has small order`);
  return validator;
}

function readCurrency(reader: Reader): Currency {
  const currency = { code: validateCurrency(reader.readString()), decimals: reader.readFixed(1)[0]! };
  requireFormat(currency.decimals <= MAX_DECIMALS, `currency ${currency.code} has more than ${MAX_DECIMALS} decimals`);
  return currency;
}

export function readEpoch(reader: Reader): Epoch {
  const start = reader.offset;
  reader.readVersion("epoch");
  const number = reader.readUint64();
  const startHeight = reader.readUint64();
  const parameters = {
    protocolVersion: reader.readUnsigned(4),
    maxBlockBytes: reader.readUnsigned(4),
    minBlockIntervalMs: Number(reader.readInt64()),
    idRetentionMs: Number(reader.readInt64()),
  };
  const sites = reader.readList(() => reader.readString());
  const validators = reader.readList(readValidator);
  const currencies = reader.readList(readCurrency);
  requireFormat(currencies.length <= MAX_CURRENCIES, `epoch ${number} has more than ${MAX_CURRENCIES} currencies`);
  requireFormat(
    new Set(currencies.map(({ code }) => code)).size === currencies.length,
    `epoch ${number} repeats a currency`,
  );
  const totalStake = validators.reduce((sum, { stake }) => sum + stake, 0n);
  requireFormat(totalStake <= MAX_TOTAL_STAKE, `total stake exceeds ${MAX_TOTAL_STAKE}`);
  const listDistinct = (getValue: (validator: Validator) => string) => [...new Set(validators.map(getValue))];
  requireFormat(validators.length > 0, `epoch ${number} has no validator`);
  requireFormat(listDistinct(({ name }) => name).length === validators.length, `epoch ${number} repeats a firm`);
  requireFormat(
    listDistinct(({ consensusKey }) => consensusKey.toString("hex")).length === validators.length,
    `epoch ${number} repeats a consensus key`,
  );
  requireFormat(
    JSON.stringify(listDistinct(({ site }) => site).sort()) === JSON.stringify(sites.sort()),
    `sites of epoch ${number} do not match its validators`,
  );
  return {
    number,
    startHeight,
    parameters,
    validators,
    currencies,
    hash: computeHash(encodeTag("epoch"), reader.sliceFrom(start)),
  };
}
