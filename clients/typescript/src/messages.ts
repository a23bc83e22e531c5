// The JSON form of the responses in proto/wickerline/v1/api.proto.
import { decode, decodeSequence, HASH_BYTES } from "./codec.js";
import { readCommit } from "./commit.js";
import { requireProof } from "./errors.js";
import { buildRangePaths } from "./merkle.js";
import type { Operation } from "./operation.js";
import { computeLeaf, readResult, type Receipt } from "./receipt.js";

/** An index has 32 bits. */
const MAX_PATH_BYTES = 32 * HASH_BYTES;

interface ResultRange {
  commit_index?: number;
  first_index?: number;
  results?: string;
  first_path?: string;
  last_path?: string;
}

export interface SubmitResponse {
  state?: string;
  message?: string;
  commits?: string[];
  result?: { ranges?: ResultRange[] };
}

export interface Tip {
  height?: string;
  commit?: string;
}

export interface GetOperationStatusResponse {
  state?: string;
  message?: string;
  receipt?: string;
}

export interface GetPaymentStateResponse {
  operation_status?: GetOperationStatusResponse;
  event_receipts?: string[];
  proof?: string;
  tip?: Tip;
}

export interface GetBlockResponse {
  block?: { commit?: string; block?: string; results?: string };
}

export interface UnprovenAccount {
  name: string;
  currency: string;
  balance: string;
}

/** The response of GetAccount, ListAccounts, ListHolds or ListMembers. */
export interface StateResponse {
  tip?: Tip;
  proof?: string;
  account?: UnprovenAccount;
  accounts?: UnprovenAccount[];
}

export interface ListApiAddressesResponse {
  addresses?: { record?: string; round_trip_us?: number }[];
}

export interface ListEpochChangesResponse {
  changes?: string[];
}

export function decodeBase64(text = ""): Buffer {
  requireProof(typeof text === "string", "a field of bytes is not a string"); // Buffer.from allocates { length }.
  return Buffer.from(text, "base64");
}

function decodePath(text?: string): Buffer[] {
  requireProof((text?.length ?? 0) <= 2 * MAX_PATH_BYTES, `path exceeds ${MAX_PATH_BYTES} bytes`);
  return decodeSequence(decodeBase64(text), (reader) => reader.readHash());
}

/** Expands the ranges of response into one unverified receipt for each of operations. */
export function expandReceipts(response: SubmitResponse, signer: string, operations: readonly Operation[]): Receipt[] {
  const receipts: Receipt[] = [];
  for (const { commit_index: commitIndex = 0, first_index: firstIndex = 0, ...range } of response.result?.ranges ??
    []) {
    const commit = decode(decodeBase64(response.commits?.[commitIndex]), readCommit);
    let offset = 0;
    const entries = decodeSequence(decodeBase64(range.results), (reader) => {
      const operation = operations[receipts.length + offset];
      requireProof(operation, `response has more than ${operations.length} results`);
      return { signer, operation, result: readResult(reader, operation.kind), index: firstIndex + offset++, commit };
    });
    requireProof(entries.length > 0, "response has a range without results");
    const paths = buildRangePaths(
      entries.map(computeLeaf),
      firstIndex,
      commit.header.operationCount,
      decodePath(range.first_path),
      decodePath(range.last_path),
    );
    receipts.push(...entries.map((entry, offset) => ({ ...entry, path: paths[offset]! })));
  }
  requireProof(
    receipts.length === operations.length,
    `response has ${receipts.length} results; expected ${operations.length}`,
  );
  return receipts;
}
