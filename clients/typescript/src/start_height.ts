import { MAX_TIMER_MS } from "./deadlines.js";
import type { Network } from "./network.js";
import type { Receipt } from "./receipt.js";
import { MAX_CREATION_LEAD_MS } from "./verifier.js";

/** The most heights that are proposed and not yet committed. */
const MAX_PIPELINE_DEPTH = 8n;
/** Covers the difference between the clocks of two proposers. */
const BLOCK_TIME_MARGIN_MS = Number(MAX_CREATION_LEAD_MS);

/**
 * Tells whether a receipt's block was committed after its submission began. A validator answers a retry with the
 * original's receipt, so only the block's position shows that. The local wall clock may be wrong, and is not compared
 * with block times.
 */
export class SubmissionStart {
  /** An upper bound of the chain's height at the start, once a check has confirmed one. */
  height: bigint | undefined;
  readonly #startMs = performance.now();
  #confirmation: Promise<void> | undefined;
  /** An upper bound of the chain's height at checkedAtMs. */
  #laterCheck: { checkedAtMs: number; height: bigint } | undefined;

  constructor(private readonly network: Network) {}

  /** Confirms the chain's height once for all reads of the submission. */
  confirmHeight(deadlineMs: number): Promise<void> {
    const checkedAtMs = performance.now();
    return (this.#confirmation ??= this.network.confirmHeight(deadlineMs).then(() => {
      this.#laterCheck = { checkedAtMs, height: this.network.verifiedHeight };
    }));
  }

  /** Reports whether the operation of receipt is known to have executed after the start. */
  precedesReceipt({ result, commit: { header } }: Receipt): boolean {
    if (result.original) return false;
    if (this.height !== undefined && header.height > this.height) return true;
    // No height is confirmed in a stall. A block beyond the heights that were in flight at a later check was proposed
    // after that check began, so its time bounds the age that header had then.
    const latest = this.network.latestHeader;
    if (!this.#laterCheck || !latest || latest.height <= this.#laterCheck.height + MAX_PIPELINE_DEPTH) return false;
    return Number(latest.timeMs - header.timeMs) < this.#laterCheck.checkedAtMs - this.#startMs - BLOCK_TIME_MARGIN_MS;
  }
}

/** Confirms the chain's height for submissions. The requests from before a check share it. */
export class StartHeightReader {
  readonly #requests: { start: SubmissionStart; resolve: () => void }[] = [];
  #isRunning = false;

  constructor(private readonly network: Network) {}

  /** Sets start.height, which stays undefined if the check fails. The promise resolves in both cases. */
  requestHeight(start: SubmissionStart): Promise<void> {
    return new Promise((resolve) => {
      this.#requests.push({ start, resolve });
      if (!this.#isRunning) void this.#runChecks();
    });
  }

  /** Is requestHeight, but resolves after timeoutMs at the latest. The check then continues. */
  async waitForHeight(start: SubmissionStart, timeoutMs: number): Promise<void> {
    let timer: NodeJS.Timeout | undefined;
    await new Promise<void>((resolve) => {
      timer = setTimeout(resolve, Math.min(timeoutMs, MAX_TIMER_MS));
      void this.requestHeight(start).then(resolve);
    });
    clearTimeout(timer);
  }

  async #runChecks(): Promise<void> {
    const { network } = this;
    this.#isRunning = true;
    while (this.#requests.length > 0) {
      const requests = this.#requests.splice(0);
      const isConfirmed = await network.checkHeight(performance.now() + network.attemptTimeoutMs).then(
        () => true,
        () => false,
      );
      for (const { start, resolve } of requests) {
        if (isConfirmed) start.height = network.verifiedHeight;
        resolve();
      }
    }
    this.#isRunning = false;
  }
}
