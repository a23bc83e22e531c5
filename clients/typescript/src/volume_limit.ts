// A firm at its volume gets a fixed rate. The client refuses the calls that this rate cannot serve in time, so that the
// volume pays only for receipts that a caller waits for. See journal/decisions/clients/volume-admission.md.
import { OverloadError } from "./endpoint.js";
import { VolumeError } from "./errors.js";
import type { Operation } from "./operation.js";

/** Validators of every release have this in the message with which they refuse a firm without volume. */
const VOLUME_REFUSAL_TEXT = " is at its quota volume";
const IDLE_BLOCK_INTERVAL_MS = 2000;
/** With the latency, how long a refusal at a new height shows that the volume is the limit. A stall refills nothing. */
const LIMIT_TIMEOUT_MS = 2 * IDLE_BLOCK_INTERVAL_MS;
/** What the ledger charges for an operation besides its encoding. */
export const OPERATION_WEIGHT_BYTES = 128;
/** The pause after a refusal. */
export const VOLUME_PAUSE_MS = 500;
/** The signature and the record of such a batch cost at most a tenth more. */
const MIN_BATCH_BYTES = 3 << 10;
/** The rate is measured over a window between these. The weight of the last RATE_LAG_MS may lack its receipts. */
const MIN_RATE_WINDOW_MS = 2500;
const MAX_RATE_WINDOW_MS = 32_000;
const RATE_LAG_MS = 1500;
/** In an overload a new call needs this multiple of its estimated wait, for the error of the rate. */
const OVERLOAD_WAIT_FACTOR = 2;

/** What a call needs of the volume. Times are on the clock of performance.now. */
export interface VolumeDemand {
  weight: number;
  /** The time after which its receipts would probably be too late. */
  latestSendAtMs: number;
}

export function isVolumeRefusal(error: unknown): error is OverloadError {
  return error instanceof OverloadError && error.message.includes(VOLUME_REFUSAL_TEXT);
}

/**
 * Returns how long operations can wait for the volume. That leaves time for the receipt within timeoutMs, and before
 * each expiry that has not passed. A hold leaves half of its lifetime to its answer.
 */
export function computeMaxWaitMs(
  operations: readonly Operation[],
  timeoutMs: number,
  chainTimeMs: bigint,
  latencyMs: number,
): number {
  const subtractMargin = (durationMs: number) =>
    Math.max(durationMs - IDLE_BLOCK_INTERVAL_MS - latencyMs, durationMs / 2);
  let maxWaitMs = subtractMargin(timeoutMs);
  for (const operation of operations) {
    const expiring = operation.kind === "accept" || operation.kind === "reject" ? operation.original : operation;
    const lifetimeMs = "expiresAtMs" in expiring ? Number((expiring.expiresAtMs ?? 0n) - chainTimeMs) : 0;
    if (lifetimeMs <= 0) continue;
    const holdWaitMs = Math.max(lifetimeMs / 2 - latencyMs, lifetimeMs / 4);
    maxWaitMs = Math.min(maxWaitMs, operation.kind === "hold" ? holdWaitMs : subtractMargin(lifetimeMs));
  }
  return maxWaitMs;
}

/**
 * Measures the rate of a client whose batches wait for the firm's volume. Other clients of the firm take from the same
 * bucket, so only a measurement gives this one's share.
 */
export class VolumeLimit {
  /** The cause of each call that the limit ends. */
  error = new VolumeError(undefined);
  #startedAtMs = -Infinity;
  #endsAtMs = -Infinity;
  #height = 0n;
  /** The weight of the batches with receipts since windowStartMs. */
  #paidWeight = 0;
  #windowStartMs = 0;
  /** It errs on the high side, and is infinite until it is measured. */
  #weightPerMs = Infinity;
  /** Whether a call has been refused or dropped, so that the backlog is no burst that can wait. */
  #isOverloaded = false;

  isActive(nowMs: number): boolean {
    return nowMs < this.#endsAtMs;
  }

  /** Keeps the overdraft of a batch to about a second, since no call is served until it is repaid. */
  getMaxBatchBytes(nowMs: number): number {
    return this.isActive(nowMs) ? Math.max(MIN_BATCH_BYTES, (this.#weightPerMs * 1000) / 3) : Infinity;
  }

  /** Takes a refusal that several validators have confirmed, when the chain is at height. */
  recordRefusal(nowMs: number, height: bigint, latencyMs: number, refusal: Error): void {
    if (height <= this.#height) return;
    if (!this.isActive(nowMs)) {
      this.#startedAtMs = nowMs;
      this.#windowStartMs = nowMs;
      this.#paidWeight = 0;
      this.#weightPerMs = Infinity;
      this.#isOverloaded = false;
    }
    this.#height = height;
    this.#endsAtMs = nowMs + LIMIT_TIMEOUT_MS + latencyMs;
    this.error = new VolumeError(refusal);
    const windowMs = nowMs - this.#windowStartMs;
    if (windowMs >= MIN_RATE_WINDOW_MS) {
      this.#weightPerMs = (this.#paidWeight + MIN_BATCH_BYTES) / (windowMs - RATE_LAG_MS);
    }
    if (windowMs > MAX_RATE_WINDOW_MS) {
      this.#paidWeight /= 2;
      this.#windowStartMs = nowMs - windowMs / 2;
    }
  }

  /**
   * Takes a batch with weight that has its receipts. pendingWeight includes it. Unless in an overload, the limit ends
   * with the backlog, since the measured rate would then be only the offered one.
   */
  recordResult(sentAtMs: number, weight: number, pendingWeight: number): void {
    if (sentAtMs > this.#startedAtMs) this.#paidWeight += weight;
    if (pendingWeight <= weight && !this.#isOverloaded) this.#endsAtMs = -Infinity;
  }

  /** Reports whether a new call can be sent in time behind pendingWeight. */
  admitCall(nowMs: number, pendingWeight: number, { latestSendAtMs }: VolumeDemand): boolean {
    const waitMs = (pendingWeight / this.#weightPerMs) * (this.#isOverloaded ? OVERLOAD_WAIT_FACTOR : 1);
    const isAdmitted = !this.isActive(nowMs) || waitMs === 0 || nowMs + waitMs <= latestSendAtMs;
    this.#isOverloaded ||= !isAdmitted;
    return isAdmitted;
  }

  /**
   * Returns those of the queued calls that cannot be sent in time. One that was late before the limit began, as after a
   * stall, is not among them.
   */
  selectLateCalls<Call extends VolumeDemand>(nowMs: number, queued: readonly Call[]): Set<Call> {
    const late = new Set<Call>();
    let sendAtMs = nowMs;
    for (const call of this.isActive(nowMs) ? queued : []) {
      if (call.latestSendAtMs < sendAtMs && call.latestSendAtMs > this.#startedAtMs) late.add(call);
      else sendAtMs += call.weight / this.#weightPerMs;
    }
    this.#isOverloaded ||= late.size > 0;
    return late;
  }
}
