// The primitive types, hashes and names of docs/reference/formats.md.
import { isUtf8 } from "node:buffer";
import { hash } from "node:crypto";
import { FormatError, requireFormat } from "./errors.js";

export const FORMAT_VERSION = 1;
export const HASH_BYTES = 32;

export function encodeUnsigned(byteCount: 1 | 2 | 4, value: number): Buffer {
  requireFormat(
    Number.isInteger(value) && value >= 0 && value < 256 ** byteCount,
    `${value} does not fit ${byteCount} unsigned bytes`,
  );
  const bytes = Buffer.allocUnsafe(byteCount);
  bytes.writeUIntBE(value, 0, byteCount);
  return bytes;
}

/** Encodes an i64, or a u64 below 2^63. */
export function encodeInt64(value: bigint): Buffer {
  requireFormat(BigInt.asIntN(64, value) === value, `${value} does not fit a signed 64-bit integer`);
  const bytes = Buffer.allocUnsafe(8);
  bytes.writeBigInt64BE(value);
  return bytes;
}

/** Encodes value after a length of lengthBytes bytes. */
export function encodeBytes(lengthBytes: 1 | 2 | 4, value: string | Uint8Array): Buffer {
  const bytes = Buffer.from(value);
  return Buffer.concat([encodeUnsigned(lengthBytes, bytes.length), bytes]);
}

/** Returns the UTF-8 of text, which must convert without a replacement. */
export function encodeText(field: string, text: string, maxBytes: number): Buffer {
  requireFormat(typeof text === "string", `${field} must be a string`);
  requireFormat(!/\p{Surrogate}/u.test(text), `${field} has an unpaired surrogate`);
  const bytes = Buffer.from(text);
  requireFormat(bytes.length <= maxBytes, `${field} has ${bytes.length} bytes; the limit is ${maxBytes}`);
  return bytes;
}

export function encodeString8(value: string): Buffer {
  return encodeBytes(1, value);
}

export function encodeList(encodedElements: readonly Uint8Array[]): Buffer {
  return Buffer.concat([encodeUnsigned(4, encodedElements.length), ...encodedElements]);
}

export class Reader {
  offset = 0;
  readonly #bytes: Buffer;

  constructor(bytes: Uint8Array) {
    this.#bytes = Buffer.from(bytes); // A copy, so that decoded values cannot change after verification.
  }

  get remainingBytes(): number {
    return this.#bytes.length - this.offset;
  }

  /** Returns the bytes consumed since offset. */
  sliceFrom(offset: number): Buffer {
    return this.#bytes.subarray(offset, this.offset);
  }

  readFixed(length: number): Buffer {
    requireFormat(length <= this.remainingBytes, `field of ${length} bytes at byte ${this.offset} exceeds the input`);
    this.offset += length;
    return this.sliceFrom(this.offset - length);
  }

  /** Returns the next byte, if any, without consuming it. */
  peekByte(): number | undefined {
    return this.#bytes[this.offset];
  }

  readHash(): Buffer {
    return this.readFixed(HASH_BYTES);
  }

  readUnsigned(byteCount: 1 | 2 | 4): number {
    return this.readFixed(byteCount).readUIntBE(0, byteCount);
  }

  readInt32(): number {
    return this.readFixed(4).readInt32BE();
  }

  readUint64(): bigint {
    return this.readFixed(8).readBigUInt64BE();
  }

  readInt64(): bigint {
    return this.readFixed(8).readBigInt64BE();
  }

  readBytes(lengthBytes: 1 | 2 | 4): Buffer {
    return this.readFixed(this.readUnsigned(lengthBytes));
  }

  readString(lengthBytes: 1 | 2 = 1): string {
    const bytes = this.readBytes(lengthBytes);
    requireFormat(isUtf8(bytes), `string before byte ${this.offset} is not valid UTF-8`);
    return bytes.toString();
  }

  readVersion(format: string): void {
    const version = this.readUnsigned(1);
    requireFormat(
      version === FORMAT_VERSION,
      `${format} format version is ${version}; this release supports ${FORMAT_VERSION}`,
    );
  }

  /** Every element consumes input, so a false count fails without a large allocation. */
  readList<T>(readElement: (reader: Reader) => T): T[] {
    const elements: T[] = [];
    for (let count = this.readUnsigned(4); count > 0; count--) elements.push(readElement(this));
    return elements;
  }
}

/** Applies read to all of bytes. */
export function decode<T>(bytes: Uint8Array, read: (reader: Reader) => T): T {
  const reader = new Reader(bytes);
  const value = read(reader);
  requireFormat(reader.remainingBytes === 0, `${reader.remainingBytes} trailing bytes`);
  return value;
}

/** Decodes concatenated values that have no count. */
export function decodeSequence<T>(bytes: Uint8Array, readElement: (reader: Reader) => T): T[] {
  const reader = new Reader(bytes);
  const elements: T[] = [];
  while (reader.remainingBytes > 0) elements.push(readElement(reader));
  return elements;
}

export function encodeTag(name: string, protocolVersion = 1): Buffer {
  return Buffer.from(`wickerline/${protocolVersion}/${name}\0`);
}

export function computeHash(...parts: Uint8Array[]): Buffer {
  return hash("sha256", Buffer.concat(parts), "buffer");
}

function requireMatch(field: string, value: unknown, pattern: RegExp, expectation: string): string {
  if (typeof value === "string" && pattern.test(value)) return value;
  throw new FormatError(`${field} ${JSON.stringify(value)} must ${expectation}`);
}

export function validateName(field: string, name: unknown): string {
  return requireMatch(field, name, /^[A-Za-z0-9-]{1,32}$/, "have 1 to 32 of the characters A-Z a-z 0-9 -");
}

export function validateAccount(field: string, account: unknown): string {
  return requireMatch(field, account, /^[A-Za-z0-9-]{1,32}\/[A-Za-z0-9-]{1,34}$/, "be FIRM/NAME");
}

export function validateCurrency(code: unknown): string {
  return requireMatch("currency", code, /^[A-Z]{3}$/, "be three upper-case letters");
}
