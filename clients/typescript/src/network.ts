import { setTimeout as waitForDelay } from "node:timers/promises";
import { decode } from "./codec.js";
import { readCommit, replaceCertificate, type Commit, type Header } from "./commit.js";
import type { Connection } from "./connection.js";
import { UnknownServerError, type Endpoint } from "./endpoint.js";
import { NonRetryableError, requireProof, UnknownEpochError } from "./errors.js";
import { FailoverCall, type Attempt, type EndpointSource, type FailoverPolicy } from "./failover.js";
import { FreshnessCheck, type ReadBound } from "./freshness.js";
import { decodeBase64, type GetBlockResponse, type ListEpochChangesResponse } from "./messages.js";
import type { Receipt } from "./receipt.js";
import type { Verifier } from "./verifier.js";

const READ_HEDGE_DELAY_MS = 1000;
/** How long after its answer a plaintext server may take to state its name. */
const IDENTIFICATION_TIMEOUT_MS = 1000;

export interface NetworkOptions {
  verifier: Verifier;
  attemptTimeoutMs: number;
  maxBlockAgeMs: number;
  observerKeys: readonly string[];
}

/** The validators as a client sees them: calls with failover, and the highest height that it has verified. */
export class Network {
  readonly verifier: Verifier;
  readonly attemptTimeoutMs: number;
  verifiedHeight = 0n;
  /** The header at verifiedHeight. */
  latestHeader: Header | undefined;
  readonly #freshness: FreshnessCheck;
  /** For each endpoint, the last start height of an epoch whose block it has failed to serve. */
  readonly #failedStartHeights = new WeakMap<Endpoint, bigint>();

  constructor(
    private readonly options: NetworkOptions,
    readonly source: EndpointSource,
  ) {
    this.verifier = options.verifier;
    this.attemptTimeoutMs = options.attemptTimeoutMs;
    this.#freshness = new FreshnessCheck(this);
  }

  /** Returns the protocol version of the block at height, which the client has verified. */
  getProtocolVersion(height = this.verifiedHeight): number {
    return this.verifier.getEpochAt(height).parameters.protocolVersion;
  }

  collectAnswers<T>(
    policy: Partial<FailoverPolicy> & { deadlineMs: number },
    call: (attempt: Attempt) => Promise<T>,
  ): Promise<T[]> {
    const defaults = { attemptTimeoutMs: this.attemptTimeoutMs, hedgeDelayMs: READ_HEDGE_DELAY_MS };
    const callAndIdentify = async (attempt: Attempt) => {
      const { endpoint } = attempt;
      const isUnidentified = () => endpoint.isPlaintext && endpoint.validatorName === undefined;
      const identification = isUnidentified() ? this.#fetchPlaintextName(attempt) : undefined;
      const answer = await call(attempt);
      if (!policy.isProof?.(answer) && isUnidentified()) {
        const timeout = waitForDelay(IDENTIFICATION_TIMEOUT_MS, undefined, { ref: false });
        await Promise.race([identification ?? this.#fetchPlaintextName(attempt), timeout]);
      }
      return answer;
    };
    return new FailoverCall(
      this.source,
      { ...defaults, ...policy },
      policy.needsConfirmation ? callAndIdentify : call,
    ).collectAnswers();
  }

  async fetchAnswer<T>(deadlineMs: number, call: (attempt: Attempt) => Promise<T>): Promise<T> {
    return (await this.collectAnswers({ deadlineMs }, call))[0]!;
  }

  /** Returns the first record that a validator proves, or undefined if two know none, or the only one that answers. */
  async fetchAgainstDenial<T>(deadlineMs: number, call: (attempt: Attempt) => Promise<T | undefined>) {
    return (await this.collectAnswers({ deadlineMs, needsConfirmation: true, isProof: Boolean }, call)).find(Boolean);
  }

  /** Raises verifiedHeight to the chain's, or to bound, before a read whose answer ages. */
  confirmHeight(deadlineMs: number, bound?: ReadBound): Promise<void> {
    return this.#freshness.confirmHeight(deadlineMs, bound);
  }

  /** Is confirmHeight for a submission, which needs no read barrier while a validator's latest block is recent. */
  confirmRecentHeight(deadlineMs: number): Promise<void> {
    return this.confirmHeight(deadlineMs, { maxStalenessMs: this.options.maxBlockAgeMs });
  }

  /** Is confirmHeight with a check of its own. */
  checkHeight(deadlineMs: number): Promise<void> {
    return this.#freshness.checkHeight(deadlineMs);
  }

  /** Calls method with min_height set, on a server that holds a consensus key or one of observerKeys. */
  callMethod<Response>(attempt: Attempt, method: string, request: object, onUploaded?: () => void): Promise<Response> {
    const body = { min_height: String(this.verifiedHeight), ...request };
    const onAnswered = (connection: Connection) => {
      if (connection.serverKey) connection.validatorName ??= this.#identifyKey(connection.serverKey);
      attempt.connections?.add(connection);
    };
    const hooks = { onUploaded, onAnswered };
    return this.#retryWithLaterEpochs(attempt, () =>
      attempt.endpoint.callMethod<Response>(method, body, attempt.signal, (key) => this.#isTrustedKey(key), hooks),
    );
  }

  /** Opens a server stream on a server that callMethod would accept. onBytes learns of each chunk. */
  openStream<Response>(attempt: Attempt, method: string, request: object, onBytes: (byteCount: number) => void) {
    return this.#retryWithLaterEpochs(attempt, () =>
      attempt.endpoint.openStream<Response>(method, request, attempt.signal, (key) => this.#isTrustedKey(key), onBytes),
    );
  }

  /** Returns the header of the base64 commit, which must be valid and at minHeight or above. */
  async verifyCommit(attempt: Attempt, encoded: string | undefined, minHeight: bigint): Promise<Header> {
    const commit = decode(decodeBase64(encoded), readCommit);
    const { height } = commit.header;
    requireProof(height >= minHeight, `answer is from height ${height}, below the verified height ${minHeight}`);
    await this.#retryWithLaterEpochs(attempt, async () => {
      await this.#replaceRetiredCertificate(attempt, commit);
      this.verifier.verifyCommit(commit);
    });
    this.#recordHeight(commit.header);
    return commit.header;
  }

  async verifyReceipts(attempt: Attempt, receipts: readonly Receipt[]): Promise<void> {
    for (const { commit } of receipts) {
      const startHeight = this.verifier.findUntimedStart(commit.header.height);
      if (startHeight && this.verifier.isBeforeMountainRange(commit)) {
        await this.#verifyEpochStart(attempt, startHeight, commit);
      }
    }
    await this.#retryWithLaterEpochs(attempt, async () => {
      for (const receipt of receipts) {
        await this.#replaceRetiredCertificate(attempt, receipt.commit);
        this.verifier.verifyDecodedReceipt(receipt);
      }
    });
    for (const { commit } of receipts) this.#recordHeight(commit.header);
  }

  /** Epoch changes prove themselves, so they may come from a server whose key is not yet trusted. */
  async fetchEpochChanges({ endpoint, signal }: Attempt): Promise<void> {
    for (let previous: bigint | undefined; previous !== this.verifier.getLatestEpoch().number;) {
      previous = this.verifier.getLatestEpoch().number;
      const request = { after_number: String(previous) };
      const { changes = [] } = await endpoint.callMethod<ListEpochChangesResponse>(
        "ListEpochChanges",
        request,
        signal,
        () => true,
      );
      for (const change of changes) this.verifier.addEpochChange(decodeBase64(change));
    }
  }

  /** Returns the verified header of the block at height. */
  async fetchHeader(attempt: Attempt, height: bigint): Promise<Header> {
    const request = { height: String(height), header_only: true, min_height: "0" };
    const { block } = await this.callMethod<GetBlockResponse>(attempt, "GetBlock", request);
    const header = await this.verifyCommit(attempt, block?.commit, height);
    requireProof(header.height === height, `received block ${header.height}; expected block ${height}`);
    return header;
  }

  /** Returns the verified header of the endpoint's latest block. A minimum height above 0 skips the read barrier. */
  async fetchLatestHeader(attempt: Attempt, requiredHeight = 1n): Promise<Header> {
    const minHeight = this.verifiedHeight > requiredHeight ? this.verifiedHeight : requiredHeight;
    const request = { header_only: true, min_height: String(minHeight) };
    const { block } = await this.callMethod<GetBlockResponse>(attempt, "GetBlock", request);
    return this.verifyCommit(attempt, block?.commit, minHeight);
  }

  #isTrustedKey(key: Buffer): boolean {
    return this.#identifyKey(key) !== undefined;
  }

  /**
   * Returns the name of the validator that holds key, "" for an observer, or undefined. The latest epoch may not have
   * started yet, so the one before its start counts too.
   */
  #identifyKey(key: Buffer): string | undefined {
    if (this.options.observerKeys.some((text) => text.toLowerCase() === key.toString("hex"))) return "";
    const { verifier } = this;
    const latest = verifier.getLatestEpoch();
    const current =
      verifier.getLatestHeight() >= latest.startHeight ? latest : verifier.getEpochAt(latest.startHeight - 1n);
    const hasKey = ({ consensusKey }: { consensusKey: Buffer }) => consensusKey.equals(key);
    return (latest.validators.find(hasKey) ?? current.validators.find(hasKey))?.name;
  }

  /** A plaintext server shows no key, so only its name tells an observer or a second address of one validator. */
  async #fetchPlaintextName({ endpoint, signal }: Attempt): Promise<void> {
    let connection: Connection | undefined;
    const onAnswered = (answered: Connection) => void (connection = answered);
    const status = await endpoint
      .callMethod<{ name?: unknown }>("GetNodeStatus", {}, signal, () => true, { onAnswered })
      .catch(() => {});
    if (!status || !connection) return;
    connection.validatorName =
      this.verifier.getLatestEpoch().validators.find(({ name }) => name === status.name)?.name ?? "";
  }

  /**
   * An archive can have block startHeight in a gap, or damaged. A faulty validator can claim the same, so current keys
   * must then bound commit's time.
   */
  async #verifyEpochStart(attempt: Attempt, startHeight: bigint, commit: Commit): Promise<void> {
    const hasFailed = this.#failedStartHeights.get(attempt.endpoint) === startHeight;
    if (hasFailed && this.verifier.hasTimeBound(commit, startHeight)) return;
    await this.fetchHeader(attempt, startHeight).catch((cause: unknown) => {
      this.#failedStartHeights.set(attempt.endpoint, startHeight);
      if (this.verifier.hasTimeBound(commit, startHeight)) return;
      if (!(cause instanceof NonRetryableError)) throw cause;
      // A refusal here concerns this request, not the operations, which may have executed.
      throw new Error(`read block ${startHeight}, the first of the current epoch: ${String(cause)}`, { cause });
    });
  }

  /** Gives a commit of retired keys the endpoint's ancestry proof, which the caller verifies. */
  async #replaceRetiredCertificate(attempt: Attempt, commit: Commit): Promise<void> {
    if (!this.verifier.hasRetiredKeys(commit)) return;
    const { height } = commit.header;
    const minHeight = this.verifier.getLatestHeight();
    const { certificate } = await this.callMethod<{ certificate?: string }>(attempt, "GetAncestryProof", {
      height: String(height),
      min_height: String(minHeight),
    }).catch((cause: unknown) => {
      if (!(cause instanceof NonRetryableError)) throw cause;
      // A refusal here concerns this request, not the operations, which may have executed.
      throw new Error(`prove block ${height} of an ended epoch: ${String(cause)}`, { cause });
    });
    Object.assign(commit, replaceCertificate(commit, decodeBase64(certificate)));
  }

  #recordHeight(header: Header): void {
    if (header.height <= this.verifiedHeight) return;
    this.verifiedHeight = header.height;
    this.latestHeader = header;
  }

  async #retryWithLaterEpochs<T>(attempt: Attempt, action: () => Promise<T>): Promise<T> {
    try {
      return await action();
    } catch (error) {
      if (!(error instanceof UnknownEpochError || error instanceof UnknownServerError)) throw error;
      await this.fetchEpochChanges(attempt).catch((cause: unknown) => {
        // A refusal here concerns the epoch request, not the operations, which may have executed.
        throw new Error(`${error.message}; fetch epoch changes: ${String(cause)}`, { cause });
      });
      return action();
    }
  }
}
