import { PendingError } from "./pending_error.js";

/** setTimeout fires at once for a longer delay. */
export const MAX_TIMER_MS = 2 ** 31 - 1;

/** A read that concurrent calls share. It has the deadline of the call that started it. */
export interface SharedRead<T> {
  deadlineMs: number;
  result: Promise<T>;
}

/** Calls onDeadline once performance.now has passed deadlineMs. */
export function setDeadlineTimer(deadlineMs: number, onDeadline: () => void): NodeJS.Timeout {
  return setTimeout(onDeadline, Math.min(Math.ceil(deadlineMs - performance.now()) + 1, MAX_TIMER_MS));
}

/**
 * Waits until deadlineMs for the result of the read that joinRead returns. If that read times out earlier, it calls
 * joinRead again.
 */
export async function awaitSharedRead<T>(deadlineMs: number, joinRead: () => SharedRead<T>): Promise<T> {
  let firstTimeoutError: PendingError | undefined;
  do {
    const read = joinRead();
    try {
      return await (read.deadlineMs > deadlineMs ? applyDeadline(read.result, deadlineMs) : read.result);
    } catch (error) {
      if (!(error instanceof PendingError) || performance.now() < Math.min(read.deadlineMs, deadlineMs)) throw error;
      firstTimeoutError ??= error; // A later read may be too short to learn the cause.
    }
  } while (performance.now() < deadlineMs);
  throw firstTimeoutError;
}

function applyDeadline<T>(result: Promise<T>, deadlineMs: number): Promise<T> {
  return new Promise((resolve, reject) => {
    const timer = setDeadlineTimer(deadlineMs, () =>
      reject(new PendingError([], new Error("no validator has answered in time"))),
    );
    void result.then(resolve, reject).finally(() => clearTimeout(timer));
  });
}
