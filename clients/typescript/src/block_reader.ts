// Consecutive blocks, from one endpoint at a time, so that no two downloads share a slow link.
import { setTimeout as waitForDelay } from "node:timers/promises";
import type { ReceiptFilter, VerifiedBlock } from "./block.js";
import { BlockStream, SilentStreamError, SlowStreamError } from "./block_stream.js";
import { confirmEndedEpochs } from "./ended_epochs.js";
import type { Endpoint } from "./endpoint.js";
import { NonRetryableError, PrunedError, requireProof, VerificationError } from "./errors.js";
import type { Network } from "./network.js";
import { PendingError } from "./pending_error.js";
import type { Receipt } from "./receipt.js";
import { MAX_TIMER_MS } from "./deadlines.js";

/** The timeout for a silent stream doubles after each round over the endpoints in which it has expired. */
const MIN_SILENCE_TIMEOUT_MS = 800;
const MAX_SILENCE_TIMEOUT_MS = 24_000;
/** Each endpoint that is left as slow gives the next four times the lag, since the client's link may be the limit. */
const MIN_LAG_LIMIT_MS = 3000;
const MAX_LAG_LIMIT_MS = 768_000;
/** The time without a failure or a delay after which the limits and the order of the endpoints are reset. */
const RECOVERY_MS = 300_000;
const MAX_PUBLISHED_PER_ROUND = 4;
const MIN_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 1000;
/** A block counts as arriving from this many bytes on, and for at most MAX_TRANSFER_MS. */
const MIN_PROGRESS_BYTES = 4096;
const MAX_TRANSFER_MS = 1_200_000;
/** Half of a signer's default subscriptions. Further streams to one endpoint are open only while they are read. */
const MAX_RETAINED_STREAMS = 8;
const REFUSAL_POLL_INTERVAL_MS = 50;

/** The read of one block, which can outlast a call. */
interface BlockRequest {
  controller: AbortController;
  startMs: number;
  /** The latest failure of each endpoint. */
  failures: Map<Endpoint, unknown>;
  /** The bytes that slow streams have delivered of the block. */
  abandonedByteCount: number;
}

/** Reads verified blocks in order. Its streams and timers keep no process alive outside of readBlock. */
export class BlockReader {
  #lastBlock: VerifiedBlock | undefined;
  #stream: BlockStream | undefined;
  #pending: { request: BlockRequest; block: Promise<VerifiedBlock> } | undefined;
  #silenceTimeoutMs = MIN_SILENCE_TIMEOUT_MS;
  #maxLagMs = MIN_LAG_LIMIT_MS;
  readonly #failureCounts = new Map<Endpoint, number>();
  #delayedAtMs = 0;

  constructor(
    private readonly network: Network,
    public nextHeight: bigint,
    private readonly isSelected: ReceiptFilter,
  ) {}

  /**
   * Returns the block at nextHeight, which the chain must have committed, or undefined at untilMs. The download then
   * continues for the next call. No block is proven before confirmBlocks.
   */
  async readBlock(untilMs: number): Promise<VerifiedBlock | undefined> {
    this.#pending ??= this.#startRequest();
    let timer: NodeJS.Timeout | undefined;
    const timeout = new Promise<undefined>((resolve) => {
      timer = setTimeout(resolve, Math.min(Math.max(untilMs - performance.now(), 0), MAX_TIMER_MS), undefined);
    });
    const block = await Promise.race([this.#pending.block, timeout]).finally(() => clearTimeout(timer));
    if (!block) return undefined;
    const { height, parentHash } = block.commit.header;
    if (this.#lastBlock && !parentHash.equals(this.#lastBlock.commit.header.hash)) {
      const message = `block ${height} is not a child of the block that was received before it`;
      throw new PendingError([], new VerificationError(message));
    }
    this.#pending = undefined;
    this.#lastBlock = { ...block, receipts: [] };
    this.nextHeight++;
    return block;
  }

  /** The disclosed keys of an ended epoch can certify any block. Through its parents, the last confirms them all. */
  async confirmBlocks(deadlineMs: number): Promise<void> {
    await this.runHeaderCheck(() => confirmEndedEpochs(this.network, [this.#lastBlock!], deadlineMs)).catch(
      (cause: unknown) => {
        throw new PendingError([], cause);
      },
    );
  }

  /**
   * Runs check, whose GetBlock calls need a subscription as the stream does. It closes the stream if the client has too
   * many at that endpoint, or once the endpoint refuses such a call, since other clients may hold the rest.
   */
  async runHeaderCheck(check: () => Promise<void>): Promise<void> {
    const startMs = performance.now();
    if (this.#stream && !this.#pending && this.#stream.endpoint.streamCount > MAX_RETAINED_STREAMS) this.closeStream();
    const timer = setInterval(() => {
      if (this.#stream && this.#stream.endpoint.blockReadRefusedAtMs >= startMs) this.closeStream();
    }, REFUSAL_POLL_INTERVAL_MS).unref();
    await check().finally(() => clearInterval(timer));
  }

  /** Whether the block for which readBlock has waited in vain is arriving on a slow link. */
  get isReceiving(): boolean {
    const { abandonedByteCount, startMs } = this.#pending!.request;
    const byteCount = abandonedByteCount + (this.#stream?.byteCount ?? 0);
    return byteCount >= MIN_PROGRESS_BYTES && performance.now() - startMs < MAX_TRANSFER_MS;
  }

  /** Returns the error for a block for which readBlock has waited in vain. */
  buildTimeoutError(): PendingError {
    const failures = [...this.#pending!.request.failures.values()];
    // The cause is no PrunedError, since an endpoint that has failed otherwise may have the block.
    const cause = failures.find((failure) => !(failure instanceof NonRetryableError));
    return new PendingError([], cause ?? new Error(`no validator has supplied block ${this.nextHeight} in time`));
  }

  /** Ends the download. A later readBlock starts another. */
  closeStream(): void {
    this.#pending?.request.controller.abort();
    this.#pending = undefined;
    this.#stream?.close();
    this.#stream = undefined;
  }

  #startRequest() {
    const controller = new AbortController();
    const request = { controller, startMs: performance.now(), failures: new Map(), abandonedByteCount: 0 };
    const block = this.#fetchBlock(request);
    block.catch(() => {}); // The next readBlock reports it.
    return { request, block };
  }

  async #fetchBlock(request: BlockRequest): Promise<VerifiedBlock> {
    const { network } = this;
    const { signal } = request.controller;
    const round = new Map<Endpoint, unknown>();
    for (let backoffMs = MIN_BACKOFF_MS; ;) {
      signal.throwIfAborted();
      const endpoint = this.#stream?.endpoint ?? this.#selectEndpoint(round);
      if (!endpoint) {
        this.#endRound(round);
        await waitForDelay(backoffMs, undefined, { signal, ref: false });
        backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
        continue;
      }
      const stream = (this.#stream ??= new BlockStream(network, endpoint, this.isSelected));
      try {
        const limits = { silenceTimeoutMs: this.#silenceTimeoutMs, maxLagMs: this.#maxLagMs };
        const block = await stream.readBlock(this.nextHeight, limits);
        this.#recordSuccess(performance.now() - request.startMs, stream.lagMs);
        return block;
      } catch (error) {
        signal.throwIfAborted();
        stream.close();
        this.#stream = undefined;
        round.set(endpoint, error);
        request.failures.set(endpoint, error);
        if (error instanceof SlowStreamError) request.abandonedByteCount += stream.byteCount;
        this.#recordFailure(endpoint, error);
      }
    }
  }

  /** A round asks every configured endpoint, any of which may be an archive, and a few published ones. */
  #selectEndpoint(round: ReadonlyMap<Endpoint, unknown>): Endpoint | undefined {
    const publishedCount = [...round.keys()].filter(({ isConfigured }) => !isConfigured).length;
    const getFailureCount = (endpoint: Endpoint) => this.#failureCounts.get(endpoint) ?? 0;
    return this.network.source
      .listEndpoints()
      .filter((endpoint) => !round.has(endpoint) && (endpoint.isConfigured || publishedCount < MAX_PUBLISHED_PER_ROUND))
      .sort((left, right) => getFailureCount(left) - getFailureCount(right))[0];
  }

  /** Throws if every configured endpoint has refused permanently, and no published one has sent a part of the block. */
  #endRound(round: Map<Endpoint, unknown>): void {
    const { source } = this.network;
    const errors = [...round.values()];
    const isPermanent = [...round].every(([{ isConfigured }, error]) =>
      isConfigured ? error instanceof NonRetryableError : !(error instanceof SlowStreamError),
    );
    if (isPermanent && !source.isSearching) {
      const pruned = errors.find((error) => error instanceof PrunedError);
      throw pruned ? new PendingError([], pruned) : errors.find((error) => error instanceof NonRetryableError);
    }
    if (errors.some((error) => error instanceof SilentStreamError))
      this.#silenceTimeoutMs = Math.min(2 * this.#silenceTimeoutMs, MAX_SILENCE_TIMEOUT_MS);
    source.reportOutage();
    round.clear();
  }

  #recordSuccess(durationMs: number, lagMs: number): void {
    if (durationMs > MIN_SILENCE_TIMEOUT_MS || lagMs > MIN_LAG_LIMIT_MS) this.#delayedAtMs = performance.now();
    if (performance.now() - this.#delayedAtMs < RECOVERY_MS) return;
    this.#silenceTimeoutMs = MIN_SILENCE_TIMEOUT_MS;
    this.#maxLagMs = MIN_LAG_LIMIT_MS;
    this.#failureCounts.clear();
  }

  #recordFailure(endpoint: Endpoint, error: unknown): void {
    this.#delayedAtMs = performance.now();
    this.#failureCounts.set(endpoint, (this.#failureCounts.get(endpoint) ?? 0) + 1);
    if (error instanceof SlowStreamError) this.#maxLagMs = Math.min(4 * this.#maxLagMs, MAX_LAG_LIMIT_MS);
    if (!(error instanceof NonRetryableError)) endpoint.recordFailure();
  }
}

/** Returns the receipt at index of the block at height, which it reads whole. */
export async function fetchReceiptAt(
  network: Network,
  deadlineMs: number,
  height: bigint,
  index: number,
): Promise<Receipt> {
  const reader = new BlockReader(network, height, (receipt) => receipt.index === index);
  try {
    const block = await reader.readBlock(deadlineMs);
    if (!block) throw reader.buildTimeoutError();
    await reader.confirmBlocks(deadlineMs);
    requireProof(block.receipts[0], `block ${height} has no operation ${index}`);
    return block.receipts[0];
  } finally {
    reader.closeStream();
  }
}
