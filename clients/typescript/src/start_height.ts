import type { Network } from "./network.js";

/** The position of the chain at which a submission began. */
export interface SubmissionStart {
  timeMs: bigint;
  /** An upper bound of the chain's height at that time, once a check has confirmed one. */
  height?: bigint;
}

/** Confirms the chain's height concurrently with submissions. The requests from before a check share it. */
export class StartHeightReader {
  readonly #requests: SubmissionStart[] = [];
  #isRunning = false;

  constructor(private readonly network: Network) {}

  /** Sets start.height in the background. It stays undefined if the check fails. */
  requestHeight(start: SubmissionStart): void {
    this.#requests.push(start);
    if (!this.#isRunning) void this.#runChecks();
  }

  async #runChecks(): Promise<void> {
    const { network } = this;
    this.#isRunning = true;
    while (this.#requests.length > 0) {
      const starts = this.#requests.splice(0);
      const isConfirmed = await network.checkHeight(performance.now() + network.attemptTimeoutMs).then(
        () => true,
        () => false,
      );
      if (isConfirmed) for (const start of starts) start.height = network.verifiedHeight;
    }
    this.#isRunning = false;
  }
}
