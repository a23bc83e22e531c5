import { decode } from "./codec.js";
import { readEpochChange, verifyCertificate, type Commit } from "./commit.js";
import type { Epoch } from "./epoch.js";
import { requireFormat, requireProof, UnknownEpochError } from "./errors.js";
import type { Genesis } from "./genesis.js";
import { computeRoot } from "./merkle.js";
import { computeLeaf, encodeReceipt, readReceipt, type Receipt } from "./receipt.js";

const RECEIPT_FILE_VERSION = 1;

/** Follows the epochs from genesis and verifies receipts, without network access. */
export class Verifier {
  readonly chainId: Buffer;
  readonly #epochs: Epoch[];
  /** The encoded change that proves each epoch after the first. */
  readonly #changes: Buffer[] = [];
  /** The receipts of a batch share a commit, whose signatures dominate the cost. */
  #lastVerifiedCommit: Buffer | undefined;

  constructor(genesis: Genesis) {
    this.chainId = genesis.chainId;
    this.#epochs = [genesis.epoch];
  }

  getLatestEpoch(): Epoch {
    return this.#epochs.at(-1)!;
  }

  /** Returns the last known epoch that starts at or below height. */
  getEpochAt(height: bigint): Epoch {
    return this.#epochs.findLast(({ startHeight }) => startHeight <= height) ?? this.#epochs[0]!;
  }

  /** Verifies and adopts the next epoch. It ignores an epoch that is not after the latest. */
  addEpochChange(encoded: Uint8Array): void {
    const { commit, epoch } = decode(encoded, readEpochChange);
    const latest = this.getLatestEpoch();
    if (epoch.number <= latest.number) return;
    const isNext =
      epoch.number === latest.number + 1n &&
      epoch.startHeight > latest.startHeight &&
      epoch.startHeight > commit.header.height;
    requireProof(
      isNext,
      `epoch ${epoch.number} from height ${epoch.startHeight} does not follow epoch ${latest.number}`,
    );
    requireProof(
      commit.header.nextEpochHash.equals(epoch.hash),
      `block ${commit.header.height} does not name epoch ${epoch.number}`,
    );
    this.#verifyCommit(commit);
    this.#epochs.push(epoch);
    this.#changes.push(Buffer.from(encoded));
  }

  /** Decodes a receipt and returns it if it is valid. */
  verifyReceipt(encoded: Uint8Array): Receipt {
    const receipt = decode(encoded, readReceipt);
    const { header } = receipt.commit;
    const root = computeRoot(computeLeaf(receipt), receipt.index, header.operationCount, receipt.path);
    requireProof(
      root.equals(header.resultsRoot),
      `result of operation ${JSON.stringify(receipt.operation.id)} is not at index ${receipt.index} of block ${header.height}`,
    );
    this.#verifyCommit(receipt.commit);
    return receipt;
  }

  /** Returns a receipt file, which importReceipt and the Go client verify from the genesis file alone. */
  exportReceipt(receipt: Receipt): string {
    const encoded = encodeReceipt(receipt);
    const epoch = this.getEpochAt(this.verifyReceipt(encoded).commit.header.height);
    const changes = this.#changes.slice(0, this.#epochs.indexOf(epoch)).map((change) => change.toString("base64"));
    return (
      JSON.stringify(
        { version: RECEIPT_FILE_VERSION, receipt: encoded.toString("base64"), epoch_changes: changes },
        null,
        2,
      ) + "\n"
    );
  }

  importReceipt(text: string): Receipt {
    const { version, receipt, epoch_changes: changes, ...unknownMembers } = JSON.parse(text) as Record<string, unknown>;
    requireFormat(
      version === RECEIPT_FILE_VERSION,
      `receipt file has version ${version}; this release supports ${RECEIPT_FILE_VERSION}`,
    );
    const isWellFormed =
      typeof receipt === "string" && Array.isArray(changes) && Object.keys(unknownMembers).length === 0;
    requireFormat(isWellFormed, "receipt file must have exactly the keys version, receipt and epoch_changes");
    for (const change of changes) this.addEpochChange(Buffer.from(String(change), "base64"));
    return this.verifyReceipt(Buffer.from(receipt, "base64"));
  }

  #verifyCommit(commit: Commit): void {
    const { header } = commit;
    const epoch = this.getEpochAt(header.height);
    requireProof(
      header.chainId.equals(this.chainId),
      `block ${header.height} belongs to chain ${header.chainId.toString("hex")}; expected ${this.chainId.toString("hex")}`,
    );
    if (!header.epochHash.equals(epoch.hash) && epoch === this.getLatestEpoch()) {
      throw new UnknownEpochError(`block ${header.height} is not certified by epoch ${epoch.number}, the latest known`);
    }
    requireProof(header.epochHash.equals(epoch.hash), `block ${header.height} does not name epoch ${epoch.number}`);
    if (this.#lastVerifiedCommit?.equals(commit.encoded)) return;
    verifyCertificate(commit, epoch);
    this.#lastVerifiedCommit = Buffer.from(commit.encoded);
  }
}
