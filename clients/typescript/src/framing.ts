// The bounds on a JSON response, and the envelopes of a Connect stream.
import { requireProof } from "./errors.js";

const MAX_RESPONSE_BYTES = 24 << 20;
/** Bounds the objects that JSON.parse allocates. A full page of entries with memos of commas has fewer. */
const MAX_JSON_SEPARATORS = 1 << 20;
const [COMMA, OPENING_BRACKET, OPENING_BRACE] = Buffer.from(",[{");
/** One byte of flags, and the length. */
const PREFIX_BYTES = 5;
const END_STREAM_FLAG = 2;

export interface Envelope {
  /** Whether text is the stream's status, and not a message. */
  isEnd: boolean;
  text: string;
}

function countSeparators(json: Buffer): number {
  let count = 0;
  for (let index = 0; index < json.length; index++) {
    if (json[index] === COMMA || json[index] === OPENING_BRACKET || json[index] === OPENING_BRACE) count++;
  }
  return count;
}

/** Collects one JSON message, and throws as soon as it exceeds a bound. */
export class ResponseBuffer {
  byteCount = 0;
  readonly #chunks: Buffer[] = [];
  #separatorCount = 0;

  appendChunk(chunk: Buffer): void {
    this.byteCount += chunk.length;
    requireProof(this.byteCount <= MAX_RESPONSE_BYTES, `response exceeds ${MAX_RESPONSE_BYTES} bytes`);
    this.#separatorCount += countSeparators(chunk);
    requireProof(this.#separatorCount <= MAX_JSON_SEPARATORS, `response exceeds ${MAX_JSON_SEPARATORS} JSON values`);
    this.#chunks.push(chunk);
  }

  decodeText(): string {
    return Buffer.concat(this.#chunks).toString();
  }
}

export function encodeEnvelope(text: string, isEnd = false): Buffer {
  const prefix = Buffer.alloc(PREFIX_BYTES);
  prefix.writeUInt8(isEnd ? END_STREAM_FLAG : 0);
  prefix.writeUInt32BE(Buffer.byteLength(text), 1);
  return Buffer.concat([prefix, Buffer.from(text)]);
}

/** Yields the complete envelopes of chunks. onBytes learns of each chunk. */
export async function* readEnvelopes(
  chunks: AsyncIterable<Buffer>,
  onBytes: (byteCount: number) => void,
): AsyncGenerator<Envelope> {
  let prefix = Buffer.alloc(0);
  let message = new ResponseBuffer();
  for await (let chunk of chunks) {
    onBytes(chunk.length);
    const takeBytes = (count: number) => {
      const taken = chunk.subarray(0, count);
      chunk = chunk.subarray(count);
      return taken;
    };
    while (chunk.length > 0) {
      prefix = Buffer.concat([prefix, takeBytes(PREFIX_BYTES - prefix.length)]);
      if (prefix.length < PREFIX_BYTES) break;
      const length = prefix.readUInt32BE(1);
      message.appendChunk(takeBytes(length - message.byteCount));
      if (message.byteCount < length) break;
      yield { isEnd: prefix[0] === END_STREAM_FLAG, text: message.decodeText() };
      prefix = Buffer.alloc(0);
      message = new ResponseBuffer();
    }
  }
}
