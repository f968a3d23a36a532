/** Each stage also allows one round trip. */
const PING_DELAY_MILLIS = 45;
const PONG_TIMEOUT_MILLIS = 15;

/**
 * Notices within a tap's deadline that a socket may no longer reach its server, as when a NAT has forgotten it. A socket
 * is silent if neither a request nor the following ping brings any input.
 */
export class SilenceDetector {
  #timer: NodeJS.Timeout | undefined;

  constructor(
    private roundTripMillis: number,
    readonly writePing: () => void,
    readonly onSilence: () => void,
  ) {}

  recordWrite(): void {
    if (this.#timer !== undefined) return;
    this.#startTimer(PING_DELAY_MILLIS, () => {
      this.writePing();
      this.#startTimer(PONG_TIMEOUT_MILLIS, this.onSilence);
    });
  }

  /** Call this for any input, and when the socket closes. */
  reset(): void {
    clearTimeout(this.#timer);
    this.#timer = undefined;
  }

  recordLatency(latencyMillis: number): void {
    this.roundTripMillis = Math.min(this.roundTripMillis, latencyMillis);
  }

  /** Node.js runs timers before it polls sockets, so `action` waits for the input that arrived during a long task. */
  #startTimer(delayMillis: number, action: () => void): void {
    const timer = setTimeout(
      () => setImmediate(() => this.#timer === timer && action()),
      delayMillis + this.roundTripMillis,
    ).unref();
    this.#timer = timer;
  }
}
