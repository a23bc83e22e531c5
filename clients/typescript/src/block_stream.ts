import { setImmediate as waitForPendingInput } from "node:timers/promises";
import { verifyBlock, type ReceiptFilter, type VerifiedBlock } from "./block.js";
import type { Endpoint } from "./endpoint.js";
import type { GetBlockResponse } from "./messages.js";
import type { Network } from "./network.js";
import { MAX_TIMER_MS } from "./deadlines.js";

/** Silence is counted in ticks, which a paused process misses, so that its own delay is not the server's. */
const TICK_INTERVAL_MS = 50;
/** Divides the timeout for silence if the endpoint has left a ping unanswered since the stream's last byte. */
const SUSPICION_DIVISOR = 4;
/** For how long such a ping counts, also against a new stream, which a load balancer may give to the same validator. */
const SUSPICION_MEMORY_MS = 2000;
/** The TCP handshake, the TLS handshake, the request, and one to spare. */
const OPENING_ROUND_TRIP_COUNT = 4;

/** A stream has delivered no byte within its timeout. */
export class SilentStreamError extends Error {}

/** A stream delivers its blocks too slowly to catch up with the chain. */
export class SlowStreamError extends Error {}

export interface StreamLimits {
  silenceTimeoutMs: number;
  maxLagMs: number;
}

/** One StreamBlocks call to one endpoint. After an error it must be closed. */
export class BlockStream {
  /** By how much the waits for blocks have exceeded half of the chain time that those blocks cover. */
  lagMs = 0;
  /** The bytes received since readBlock began. */
  byteCount = 0;
  readonly #controller = new AbortController();
  #messages: AsyncGenerator<GetBlockResponse> | undefined;
  #silenceMs = 0;
  /** When bytes last ended a wait. Buffered bytes do not show that the server is alive. */
  #receivedAtMs = -Infinity;
  /** Undefined before the first byte, so that the handshake is no lag. */
  #waitStartMs: number | undefined;
  #lastTimeMs: bigint | undefined;

  constructor(
    private readonly network: Network,
    readonly endpoint: Endpoint,
    private readonly isSelected: ReceiptFilter,
  ) {}

  /** Returns the block at height, which the chain has committed. Each call must name the next height. */
  async readBlock(height: bigint, limits: StreamLimits): Promise<VerifiedBlock> {
    const { network, endpoint } = this;
    this.byteCount = 0;
    this.#silenceMs = 0;
    if (this.#messages) this.#waitStartMs = performance.now();
    this.#checkLimits(limits);
    const message = await this.#receiveMessage(height, limits);
    const lagMs = this.#measureLagMs();
    await waitForPendingInput(); // A backlog of buffered blocks must not delay other calls.
    const signal = AbortSignal.timeout(Math.min(Math.ceil(network.attemptTimeoutMs), MAX_TIMER_MS));
    const block = await verifyBlock(network, { endpoint, signal }, message, height, this.isSelected);
    const { timeMs } = block.commit.header;
    this.lagMs = Math.max(lagMs - Number(timeMs - (this.#lastTimeMs ?? timeMs)) / 2, 0);
    this.#lastTimeMs = timeMs;
    return block;
  }

  close(): void {
    this.#controller.abort(new Error("the stream was closed"));
  }

  async #receiveMessage(height: bigint, limits: StreamLimits): Promise<GetBlockResponse> {
    const { signal } = this.#controller;
    const timer = setInterval(() => {
      this.#silenceMs += TICK_INTERVAL_MS;
      this.#checkLimits(limits);
    }, TICK_INTERVAL_MS).unref();
    try {
      this.#messages ??= await this.network.openStream<GetBlockResponse>(
        { endpoint: this.endpoint, signal },
        "StreamBlocks",
        { from_height: String(height), min_height: String(height) },
        (byteCount) => this.#recordBytes(byteCount),
      );
      const { done, value } = await this.#messages.next();
      signal.throwIfAborted();
      if (done) throw new Error(`${this.endpoint.url.origin} has ended the stream before block ${height}`);
      return value;
    } catch (error) {
      throw signal.aborted ? signal.reason : error;
    } finally {
      clearInterval(timer);
    }
  }

  #recordBytes(byteCount: number): void {
    this.byteCount += byteCount;
    if (this.#silenceMs > 0) this.#receivedAtMs = performance.now();
    this.#silenceMs = 0;
    this.#waitStartMs ??= performance.now();
  }

  #measureLagMs(): number {
    return this.lagMs + (this.#waitStartMs === undefined ? 0 : performance.now() - this.#waitStartMs);
  }

  #checkLimits({ silenceTimeoutMs, maxLagMs }: StreamLimits): void {
    const { url, silentAtMs, roundTripMs } = this.endpoint;
    const { origin } = url;
    const isSuspected = silentAtMs > Math.max(this.#receivedAtMs, performance.now() - SUSPICION_MEMORY_MS);
    const divisor = isSuspected ? SUSPICION_DIVISOR : 1;
    if (this.#silenceMs > silenceTimeoutMs / divisor + OPENING_ROUND_TRIP_COUNT * roundTripMs)
      this.#controller.abort(new SilentStreamError(`${origin} has sent nothing for ${this.#silenceMs} ms`));
    else if (this.#measureLagMs() > maxLagMs)
      this.#controller.abort(new SlowStreamError(`${origin} has fallen behind the chain by over ${maxLagMs} ms`));
  }
}
