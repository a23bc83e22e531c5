// Reads the JSON files that people edit by the rules of docs/operators/configuration.md, as the Go programs do.
// JSON.parse would round a stake above 2^53, keep the last of two equal keys and name no line.
import { createScanner, printParseErrorCode, visit, type JSONScanner, type ParseErrorCode } from "jsonc-parser";
import { FormatError } from "./errors.js";

function newLineError(text: string, offset: number, message: string): FormatError {
  return new FormatError(`line ${text.slice(0, offset).split("\n").length}: ${message}`);
}

export function parseStrictJson(text: string): JsonValue {
  text = text.replace(/^\ufeff/, "");
  const onError = (code: ParseErrorCode, offset: number) => {
    throw newLineError(text, offset, `invalid JSON: ${printParseErrorCode(code)}`);
  };
  visit(text, { onError }, { disallowComments: true });
  return new JsonValue(new Source(text), "the file", text.search(/\S/), 0);
}

/** Random access to a text that is valid JSON. */
class Source {
  readonly #scanner: JSONScanner;

  constructor(readonly text: string) {
    this.#scanner = createScanner(text, true);
  }

  /** Returns the offset of each element of the list at offset, or of each key and value of the object. */
  listChildren(offset: number): number[] {
    const offsets: number[] = [];
    this.#scanner.setPosition(offset + 1);
    for (let depth = 0; depth >= 0;) {
      this.#scanner.scan();
      const firstCharacter = this.text[this.#scanner.getTokenOffset()]!;
      if (depth === 0 && !",:]}".includes(firstCharacter)) offsets.push(this.#scanner.getTokenOffset());
      if (firstCharacter === "[" || firstCharacter === "{") depth++;
      else if (firstCharacter === "]" || firstCharacter === "}") depth--;
    }
    return offsets;
  }

  /** Returns the value of the string at offset, or the text of the number. */
  scanToken(offset: number): string {
    this.#scanner.setPosition(offset);
    this.#scanner.scan();
    return this.#scanner.getTokenValue();
  }
}

/**
 * A value of a file, or an absent one. Every FormatError of its methods names its line. It is read on demand, since a
 * syntax tree of a genesis file with millions of accounts would not fit the heap.
 */
export class JsonValue {
  constructor(
    private readonly source: Source,
    private readonly key: string,
    private readonly offset: number | undefined,
    private readonly parentOffset: number,
  ) {}

  /** Returns the result of check, and adds the line to a FormatError that has none. */
  runCheck<T>(check: () => T): T {
    try {
      return check();
    } catch (error) {
      if (!(error instanceof FormatError) || /^line \d/.test(error.message)) throw error;
      throw newLineError(this.source.text, this.offset ?? this.parentOffset, error.message);
    }
  }

  requireValid(condition: boolean, message: string): void {
    if (!condition) throw newLineError(this.source.text, this.offset ?? this.parentOffset, message);
  }

  readObject<Key extends string>(keys: readonly Key[]): Record<Key, JsonValue> {
    const objectOffset = this.#getOffset("{", "an object");
    const members: Record<string, JsonValue> = {};
    const offsets = this.source.listChildren(objectOffset);
    for (let index = 0; index < offsets.length; index += 2) {
      const [keyOffset, key] = [offsets[index]!, this.source.scanToken(offsets[index]!)];
      if (!keys.includes(key as Key)) {
        throw newLineError(
          this.source.text,
          keyOffset,
          `unknown key ${JSON.stringify(key)}; expected one of: ${keys.join(", ")}`,
        );
      }
      if (members[key]) throw newLineError(this.source.text, keyOffset, `key ${JSON.stringify(key)} is repeated`);
      members[key] = new JsonValue(this.source, key, offsets[index + 1], objectOffset);
    }
    for (const key of keys) members[key] ??= new JsonValue(this.source, key, undefined, objectOffset);
    return members;
  }

  isAbsent(): boolean {
    return this.offset === undefined;
  }

  /** An absent or null list is empty. */
  readList(): JsonValue[] {
    if (this.offset === undefined || this.source.text[this.offset] === "n") return [];
    const offsets = this.source.listChildren(this.#getOffset("[", "a list"));
    return offsets.map((offset) => new JsonValue(this.source, this.key, offset, offset));
  }

  readString(): string {
    return this.source.scanToken(this.#getOffset('"', "a string"));
  }

  /** Returns the result of parse for a string. */
  parseString<T>(parse: (text: string) => T): T {
    return this.runCheck(() => parse(this.readString()));
  }

  readInteger(minimum = 0n, maximum = 2n ** 63n - 1n): bigint {
    return this.#parseInteger(this.source.scanToken(this.#getOffset("-0123456789", "an integer")), minimum, maximum);
  }

  readQuotedInteger(): bigint {
    return this.#parseInteger(this.readString(), 0n, 2n ** 63n - 1n);
  }

  readBase64(): Buffer {
    const bytes = Buffer.from(this.readString(), "base64");
    this.requireValid(bytes.toString("base64") === this.readString(), `${this.key} must be a base64 string`);
    return bytes;
  }

  #parseInteger(text: string, minimum: bigint, maximum: bigint): bigint {
    const isValid = /^(0|[1-9]\d*)$/.test(text) && BigInt(text) >= minimum && BigInt(text) <= maximum;
    this.requireValid(isValid, `${this.key} has the value ${text}; expected an integer from ${minimum} to ${maximum}`);
    return BigInt(text);
  }

  /** Returns the offset of the value, which must start with one of firstCharacters. */
  #getOffset(firstCharacters: string, description: string): number {
    this.requireValid(this.offset !== undefined, `key "${this.key}" is missing`);
    this.requireValid(firstCharacters.includes(this.source.text[this.offset!]!), `${this.key} must be ${description}`);
    return this.offset!;
  }
}
