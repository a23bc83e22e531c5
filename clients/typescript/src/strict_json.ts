// Reads the JSON files that people edit by the rules of docs/configuration.md, as the Go programs do. JSON.parse would
// round a stake above 2^53, keep the last of two equal keys and name no line.
import { parseTree, printParseErrorCode, type Node, type ParseError } from "jsonc-parser";
import { FormatError, requireFormat } from "./errors.js";

function newLineError(text: string, offset: number, message: string): FormatError {
  return new FormatError(`line ${text.slice(0, offset).split("\n").length}: ${message}`);
}

export function parseStrictJson(text: string): JsonValue {
  text = text.replace(/^\ufeff/, "");
  const errors: ParseError[] = [];
  const root = parseTree(text, errors, { disallowComments: true });
  if (errors[0]) throw newLineError(text, errors[0].offset, `invalid JSON: ${printParseErrorCode(errors[0].error)}`);
  return new JsonValue(text, "the file", root, 0);
}

/** A value of a file, or an absent one. Every FormatError of its methods names its line. */
export class JsonValue {
  constructor(
    private readonly text: string,
    private readonly key: string,
    private readonly node: Node | undefined,
    private readonly parentOffset: number,
  ) {}

  /** Returns the result of check, and adds the line to a FormatError that has none. */
  runCheck<T>(check: () => T): T {
    try {
      return check();
    } catch (error) {
      if (!(error instanceof FormatError) || /^line \d/.test(error.message)) throw error;
      throw newLineError(this.text, this.node?.offset ?? this.parentOffset, error.message);
    }
  }

  requireValid(condition: boolean, message: string): void {
    this.runCheck(() => requireFormat(condition, message));
  }

  readObject<Key extends string>(keys: readonly Key[]): Record<Key, JsonValue> {
    const object = this.#getNode("object", "an object");
    const nodes = new Map<string, Node | undefined>();
    for (const { children: [name, value] = [], offset } of object.children!) {
      const key = String(name!.value);
      if (!keys.includes(key as Key)) {
        throw newLineError(
          this.text,
          offset,
          `unknown key ${JSON.stringify(key)}; expected one of: ${keys.join(", ")}`,
        );
      }
      if (nodes.has(key)) throw newLineError(this.text, offset, `key ${JSON.stringify(key)} is repeated`);
      nodes.set(key, value);
    }
    const members = keys.map((key) => [key, new JsonValue(this.text, key, nodes.get(key), object.offset)]);
    return Object.fromEntries(members);
  }

  /** An absent or null list is empty. */
  readList(): JsonValue[] {
    if (!this.node || this.node.type === "null") return [];
    return this.#getNode("array", "a list").children!.map((child) => new JsonValue(this.text, this.key, child, 0));
  }

  readString(): string {
    return this.#getNode("string", "a string").value;
  }

  /** Returns the result of parse for a string. */
  parseString<T>(parse: (text: string) => T): T {
    return this.runCheck(() => parse(this.readString()));
  }

  readInteger(minimum = 0n, maximum = 2n ** 63n - 1n): bigint {
    const { offset, length } = this.#getNode("number", "an integer");
    return this.#parseInteger(this.text.slice(offset, offset + length), minimum, maximum);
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

  #getNode(type: Node["type"], description: string): Node {
    this.requireValid(this.node !== undefined, `key "${this.key}" is missing`);
    this.requireValid(this.node!.type === type, `${this.key} must be ${description}`);
    return this.node!;
  }
}
