import { excludesOtherBlocks, getSignedCommit, MOUNTAIN_RANGE_PROTOCOL, resolveAncestry } from "./ancestry.js";
import { decode } from "./codec.js";
import { readEpochChange, verifyCertificate, type Commit, type Header } from "./commit.js";
import type { Epoch } from "./epoch.js";
import { EpochHistory } from "./epoch_history.js";
import { requireFormat, requireProof, RetiredKeysError } from "./errors.js";
import type { Genesis } from "./genesis.js";
import { computeRoot } from "./merkle.js";
import { PublishedPayments } from "./published.js";
import { computeLeaf, encodeReceipt, readReceipt, type Receipt } from "./receipt.js";
import { parseStrictJson } from "./strict_json.js";
import { selectIncarnationId, type RestartRecord } from "./restart.js";

const MAX_USUAL_CLOCK_LAG_MS = 5000;

const RECEIPT_FILE_VERSION = 1;
/** How far the creation time of an executed operation may lie after its block's time. */
export const MAX_CREATION_LEAD_MS = 5000n;
const CACHED_HEADER_COUNT = 512;

/** Follows the epochs from genesis and verifies receipts, without network access. */
export class Verifier {
  readonly chainId: Buffer;
  /** @internal */
  readonly published = new PublishedPayments();
  /** @internal The performance.now() at which a client's last successful confirmHeight ended. */
  heightConfirmedAtMs = -Infinity;
  readonly #history: EpochHistory;
  /** The encoded change that proves each epoch after the first. */
  readonly #changes: Buffer[] = [];
  /** Many receipts share a commit, whose signatures dominate the cost. By height, the oldest entry first. */
  readonly #verifiedCommits = new Map<bigint, { encoded: Buffer; epoch: Epoch }>();
  /** @internal */
  readonly genesisTimeMs: bigint;
  readonly #restarts: RestartRecord[];
  /** The ledger's retention cutoff at the last epoch change. */
  #passedCutoffMs = 0n;
  #latestHeader: Header | undefined;

  constructor(genesis: Genesis) {
    this.genesisTimeMs = genesis.timeMs;
    this.chainId = genesis.chainId;
    this.#restarts = genesis.restarts ?? [];
    this.#history = new EpochHistory(genesis.epoch, genesis.pipelineDepth);
  }

  getLatestEpoch(): Epoch {
    return this.#history.getLatestEpoch();
  }

  /** @internal Returns the ID of the latest incarnation. */
  getIncarnationId(): Buffer {
    return this.#restarts.at(-1)?.id ?? this.chainId;
  }

  /** @internal Returns the height of the highest verified commit, or 0. */
  getLatestHeight(): bigint {
    return this.#latestHeader?.height ?? 0n;
  }

  /** Returns the protocol version of the block after the latest verified one. It uses no network. */
  getActiveProtocolVersion(): number {
    return this.getEpochAt(this.getLatestHeight() + 1n).parameters.protocolVersion;
  }

  /** Returns the creation time for an operation that is to execute now, also if the chain's time is ahead. */
  getChainTimeMs(): bigint {
    return BigInt(Date.now() + this.getClockLagMs());
  }

  /** Returns the last known epoch that starts at or below height. */
  getEpochAt(height: bigint): Epoch {
    return this.#history.getEpochAt(height);
  }

  /** Verifies and adopts the next epoch. It ignores an epoch that is not after the latest. */
  addEpochChange(encoded: Uint8Array): void {
    const { commit, epoch } = decode(encoded, readEpochChange);
    if (epoch.number <= this.getLatestEpoch().number) return;
    this.#history.checkChange(commit.header, epoch);
    this.#verifyPrecommits(commit);
    // A retention applies from the block that announces its epoch, and the horizon never moves back.
    this.#passedCutoffMs = this.#advanceRetentionCutoff(commit.header.timeMs);
    this.#history.appendEpoch(epoch);
    this.#changes.push(Buffer.from(encoded));
  }

  /** Decodes a receipt and returns it if it is valid. */
  verifyReceipt(encoded: Uint8Array): Receipt {
    const receipt = decode(encoded, readReceipt);
    this.verifyDecodedReceipt(receipt);
    return receipt;
  }

  /** @internal The commit must come from readCommit, and nobody may have changed it. */
  verifyDecodedReceipt(receipt: Receipt): void {
    const { operation, result, index, path, commit } = receipt;
    const { height, operationCount, resultsRoot, timeMs } = commit.header;
    const isIncluded = computeRoot(computeLeaf(receipt), index, operationCount, path).equals(resultsRoot);
    requireProof(
      isIncluded,
      `result of operation ${JSON.stringify(operation.id)} is not at index ${index} of block ${height}`,
    );
    const isTimely = result.outcome === "refused" || operation.createdAtMs - MAX_CREATION_LEAD_MS <= timeMs;
    requireProof(isTimely, `operation ${JSON.stringify(operation.id)} was created after block ${height}`);
    this.verifyCommit(commit);
    this.published.addOperation(operation);
  }

  /** @internal The commit must come from readCommit, and nobody may have changed it. */
  verifyCommit(commit: Commit): void {
    const { height } = commit.header;
    this.#verifyPrecommits(resolveAncestry(commit));
    const isValidProof = !commit.certificate.ancestry || !this.isBeforeMountainRange(commit);
    requireProof(isValidProof, `the ancestry proof of block ${height} ends before protocol 5`);
    if (this.hasRetiredKeys(commit)) {
      throw new RetiredKeysError(`too many of the keys that have certified block ${height} are retired`);
    }
  }

  /** @internal Reports whether commit rests on the precommits of a protocol without ancestry proofs. */
  isBeforeMountainRange(commit: Commit): boolean {
    return this.getEpochAt(getSignedCommit(commit).header.height).parameters.protocolVersion < MOUNTAIN_RANGE_PROTOCOL;
  }

  /** @internal Reports whether commit rests on an ended epoch of protocol 5 that no longer excludes another block. */
  hasRetiredKeys(commit: Commit): boolean {
    const signed = getSignedCommit(commit);
    const epoch = this.getEpochAt(signed.header.height);
    const current = this.getEpochAt(this.getLatestHeight());
    const hasEnded = epoch.number < current.number;
    return hasEnded && !this.isBeforeMountainRange(commit) && !excludesOtherBlocks(signed, epoch, current);
  }

  #verifyPrecommits(commit: Commit): void {
    const { header, encoded } = commit;
    requireProof(header.chainId.equals(this.chainId), `block ${header.height} belongs to another chain`);
    const epoch = this.#history.findCertifyingEpoch(header);
    const verified = this.#verifiedCommits.get(header.height);
    if (verified?.epoch !== epoch || !verified.encoded.equals(encoded)) {
      verifyCertificate(commit, epoch, selectIncarnationId(this.#restarts, header));
      this.#verifiedCommits.set(header.height, { encoded: Buffer.from(encoded), epoch });
      const [oldestHeight] = this.#verifiedCommits.keys();
      if (this.#verifiedCommits.size > CACHED_HEADER_COUNT) this.#verifiedCommits.delete(oldestHeight!);
    }
    this.#history.recordHeader(header);
    if (header.height > (this.#latestHeader?.height ?? 0n)) this.#latestHeader = header;
  }

  /**
   * @internal Returns the ledger's retention cutoff at a block time of timeMs or at the latest verified block, whichever is
   * later, or undefined while it precedes the genesis time.
   */
  computeRetentionCutoffMs(timeMs: bigint): bigint | undefined {
    const latestMs = this.#latestHeader?.timeMs ?? timeMs;
    const cutoffMs = this.#advanceRetentionCutoff(latestMs > timeMs ? latestMs : timeMs);
    return cutoffMs > this.genesisTimeMs ? cutoffMs : undefined;
  }

  /**
   * @internal Returns how far the local clock is behind the latest verified block's time, if that exceeds the usual
   * difference of clocks, and otherwise 0. The ledger goes by block time, so batch deadlines include the lag.
   */
  getClockLagMs(): number {
    const lagMs = Number(this.#latestHeader?.timeMs ?? 0n) - Date.now();
    return lagMs > MAX_USUAL_CLOCK_LAG_MS ? lagMs : 0;
  }

  /**
   * @internal Reports whether a verified block of at most maxAgeMs announces the latest verified epoch. The time of a
   * block that is ahead of the clock says nothing about its age, so a recent confirmHeight suffices too.
   */
  hasCurrentEpochs(maxAgeMs: number): boolean {
    const header = this.#latestHeader;
    if (!header) return false;
    const ageMs = Date.now() - Number(header.timeMs);
    const isConfirmed = performance.now() - this.heightConfirmedAtMs <= maxAgeMs;
    const isRecent = ageMs <= maxAgeMs && (-ageMs <= maxAgeMs || isConfirmed);
    return isRecent && header.nextEpochHash.equals(this.getLatestEpoch().hash);
  }

  #advanceRetentionCutoff(timeMs: bigint): bigint {
    const cutoffMs = timeMs - BigInt(this.getLatestEpoch().parameters.idRetentionMs);
    return cutoffMs > this.#passedCutoffMs ? cutoffMs : this.#passedCutoffMs;
  }

  /**
   * @internal Reports whether keys with over one third of the stake of the epoch at startHeight have signed commit,
   * which precedes that epoch, or a change to that epoch with no earlier time. One such signer is honest, so retired
   * keys have not chosen the bound. The caller must still verify commit's signatures.
   */
  hasTimeBound(commit: Commit, startHeight: bigint): boolean {
    const current = this.getEpochAt(startHeight);
    if (this.#hasCurrentSigners(commit, current)) return true;
    const change = decode(this.#changes[Number(current.number) - 1]!, readEpochChange);
    return commit.header.timeMs <= change.commit.header.timeMs && this.#hasCurrentSigners(change.commit, current);
  }

  #hasCurrentSigners({ header, certificate }: Commit, current: Epoch): boolean {
    const { validators } = this.getEpochAt(header.height);
    const signerKeys = new Set(
      certificate.votes.map(({ validatorIndex }) => validators[validatorIndex]?.consensusKey.toString("hex")),
    );
    let signedStake = 0n;
    let totalStake = 0n;
    for (const { consensusKey, stake } of current.validators) {
      totalStake += stake;
      if (signerKeys.has(consensusKey.toString("hex"))) signedStake += stake;
    }
    return 3n * signedStake > totalStake;
  }

  /** @internal Returns the height of a block to verify before one at height, if there is one. */
  findUntimedStart(height: bigint): bigint | undefined {
    return this.#history.findUntimedStart(height);
  }

  /** Returns a receipt file, which importReceipt and the Go client verify from the genesis file alone. */
  exportReceipt(receipt: Receipt): string {
    const encoded = encodeReceipt(receipt);
    const decoded = decode(encoded, readReceipt);
    try {
      this.verifyDecodedReceipt(decoded);
    } catch (error) {
      if (!(error instanceof RetiredKeysError)) throw error; // The keys may have been retired since its verification.
    }
    const epoch = this.getEpochAt(getSignedCommit(decoded.commit).header.height);
    const changes = this.#changes.slice(0, Number(epoch.number)).map((change) => change.toString("base64"));
    const file = { version: RECEIPT_FILE_VERSION, receipt: encoded.toString("base64"), epoch_changes: changes };
    return JSON.stringify(file, null, 2) + "\n";
  }

  importReceipt(text: string): Receipt {
    const file = parseStrictJson(text).readObject(["version", "receipt", "epoch_changes"]);
    const version = Number(file.version.readInteger());
    requireFormat(
      version === RECEIPT_FILE_VERSION,
      `receipt file has version ${version}; this release supports ${RECEIPT_FILE_VERSION}`,
    );
    for (const change of file.epoch_changes.readList()) this.addEpochChange(change.readBase64());
    return this.verifyReceipt(file.receipt.readBase64());
  }
}
