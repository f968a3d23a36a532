import assert from "node:assert/strict";
import { test } from "node:test";
import { ADMIT_ALL, TapThrottle } from "../src/tap-throttle.js";

test("advice applies only after one of the terminal's own taps has failed", () => {
  const throttle = new TapThrottle();

  throttle.recordAdvice(20);
  assert.deepEqual([throttle.admitPercent, throttle.needsAdvice], [ADMIT_ALL, false]);
});

test("advice to take all taps ends the overload, so that the terminal hedges again", (context) => {
  context.mock.method(performance, "now", () => 0);
  const throttle = new TapThrottle();
  throttle.recordOverload();
  throttle.recordAdvice(20);
  assert.deepEqual([throttle.admitPercent, throttle.needsAdvice], [20, true]);

  throttle.recordAdvice(ADMIT_ALL);
  assert.deepEqual([throttle.admitPercent, throttle.needsAdvice], [ADMIT_ALL, false]);
});
