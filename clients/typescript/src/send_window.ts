const INITIAL_WINDOW_BYTES = 32 << 10;
const MIN_WINDOW_BYTES = 16 << 10;
/** The time in which the link should carry one window. It is well below the default attemptTimeoutMs. */
const TARGET_UPLOAD_MS = 1000;
const MAX_UPLOAD_TIMEOUT_MS = 3000;
/** The upload time that can pass before a ping measures it. It also limits the growth to fourfold per round trip. */
const PING_RESOLUTION_MS = 250;
/** The ping delay above which a link counts as saturated. */
export const SLOW_LINK_DELAY_MS = 300;
/** The age at which a measurement of the link expires. */
const MAX_MEASUREMENT_AGE_MS = 10_000;

/**
 * Limits the bytes of outstanding batches to what the client's link carries in TARGET_UPLOAD_MS. Uploads share the
 * link, so without a limit all of them can time out. A ping waits behind the uploads but not for a block, so its delay
 * measures the link, and a slow chain does not shrink the window.
 */
export class SendWindow {
  outstandingBytes = 0;
  #measuredBytes = INITIAL_WINDOW_BYTES;
  #measuredAtMs = -Infinity;
  #saturatedAtMs = -Infinity;

  /** Half of the window, so that one batch is uploaded while another waits for its block. */
  get maxBatchBytes(): number {
    return this.#windowBytes / 2;
  }

  get hasCapacity(): boolean {
    return this.outstandingBytes + this.maxBatchBytes <= this.#windowBytes;
  }

  /** Returns four times the expected upload time of outstandingBytes, since later batches share the link. */
  computeUploadTimeoutMs(): number {
    return Math.min((4 * TARGET_UPLOAD_MS * this.outstandingBytes) / this.#windowBytes, MAX_UPLOAD_TIMEOUT_MS);
  }

  /**
   * Records the answer to a batch that raised outstandingBytes to byteCount. A ping reply, or else the answer, has
   * confirmed its upload after maxUploadMs. maxPingDelayMs is the highest ping delay until the answer.
   */
  recordAnswer(byteCount: number, maxPingDelayMs: number, maxUploadMs: number): void {
    // A longer delay occurred while the batch waited for its block, so its upload is not the cause.
    const pingDelayMs = Math.min(maxPingDelayMs, maxUploadMs);
    const nowMs = performance.now();
    if (pingDelayMs > SLOW_LINK_DELAY_MS) this.#saturatedAtMs = nowMs;
    let uploadMs = pingDelayMs + PING_RESOLUTION_MS;
    const minBytes = uploadMs > TARGET_UPLOAD_MS ? MIN_WINDOW_BYTES : this.#windowBytes;
    // A ping can miss an upload. On a saturated link only maxUploadMs, an upper bound, may raise the window.
    if (nowMs - this.#saturatedAtMs <= MAX_MEASUREMENT_AGE_MS) uploadMs = Math.max(uploadMs, maxUploadMs);
    this.#measuredBytes = Math.max((byteCount * TARGET_UPLOAD_MS) / uploadMs, minBytes);
    this.#measuredAtMs = nowMs;
  }

  get #windowBytes(): number {
    return performance.now() - this.#measuredAtMs > MAX_MEASUREMENT_AGE_MS ? INITIAL_WINDOW_BYTES : this.#measuredBytes;
  }
}
