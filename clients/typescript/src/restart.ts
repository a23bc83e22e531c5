import { computeHash, encodeInt64, encodeTag, encodeUnsigned } from "./codec.js";
import type { Header } from "./commit.js";
import type { JsonValue } from "./strict_json.js";

const MAX_RESTARTS = 64;
const MAX_KEPT_BLOCKS = 2 ** 20;
const MAX_KEPT_HEIGHT = 2n ** 62n - 1n;

/** The members' choice of a branch after a fork. */
export interface RestartRecord {
  /** The ID of the incarnation that the record starts. */
  id: Buffer;
  commonHeight: bigint;
  /** The hashes of the kept blocks, by height. */
  keptBlocks: Map<bigint, Buffer>;
}

function readHash(value: JsonValue): Buffer {
  const text = value.readString();
  value.requireValid(/^(?!0{64})[0-9a-f]{64}$/i.test(text), "hash must have 64 hexadecimal digits and not be zero");
  return Buffer.from(text, "hex");
}

function readRecord(value: JsonValue, previousId: Buffer): RestartRecord {
  const record = value.readObject(["previous_incarnation", "common_height", "kept_blocks"]);
  const isSuccessor = readHash(record.previous_incarnation).equals(previousId);
  value.requireValid(isSuccessor, `previous_incarnation must be ${previousId.toString("hex")}`);
  const commonHeight = record.common_height.readInteger();
  const entries = record.kept_blocks.readList();
  const hasValidLength = entries.length > 0 && entries.length <= MAX_KEPT_BLOCKS;
  value.requireValid(hasValidLength, `kept_blocks must have 1 to ${MAX_KEPT_BLOCKS} entries`);
  const parts = [previousId, encodeInt64(commonHeight), encodeUnsigned(4, entries.length)];
  const keptBlocks = new Map<bigint, Buffer>();
  let height = commonHeight;
  for (const entry of entries) {
    const block = entry.readObject(["height", "hash"]);
    height = block.height.readInteger(height + 1n, MAX_KEPT_HEIGHT);
    const hash = readHash(block.hash);
    keptBlocks.set(height, hash);
    parts.push(encodeInt64(height), hash);
  }
  return { id: computeHash(encodeTag("restart"), Buffer.concat(parts)), commonHeight, keptBlocks };
}

/** Reads and validates the list "restarts" of a genesis file. */
export function readRestarts(list: JsonValue, chainId: Buffer): RestartRecord[] {
  const values = list.readList();
  list.requireValid(values.length <= MAX_RESTARTS, `restarts must have at most ${MAX_RESTARTS} records`);
  const records: RestartRecord[] = [];
  for (const value of values) records.push(readRecord(value, records.at(-1)?.id ?? chainId));
  return records;
}

/** Returns the ID that the precommits for header sign: that of the latest record that does not keep the block. */
export function selectIncarnationId(
  records: readonly RestartRecord[],
  header: Pick<Header, "chainId" | "height" | "hash">,
): Buffer {
  let selectedId: Buffer = header.chainId;
  for (const { id, commonHeight, keptBlocks } of records) {
    if (header.height > commonHeight && !keptBlocks.get(header.height)?.equals(header.hash)) selectedId = id;
  }
  return selectedId;
}
