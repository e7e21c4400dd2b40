// The vectors are shared with internal/playback/eventqueue/queue_test.go, which describes their fields.
import assert from "node:assert/strict";
import { test } from "node:test";
import vectors from "../../internal/playback/eventqueue/testdata/queue.json";
import { EventQueue, type Hole } from "../src/event-queue.js";

interface Step {
  do: string;
  at?: number;
  playout?: number;
  index?: number;
  next?: number;
  unknown?: number;
  capture?: number;
  ends?: boolean;
  stale?: boolean;
  refusal?: boolean;
  events?: { sequence: number; id: string; due: number }[];
  hole?: Omit<Hole, "foundTime"> | null;
  ids?: string[];
}

for (const vector of vectors) {
  test(`event queue: ${vector.name}`, () => {
    const queue = new EventQueue();
    let requested: Hole = { from: 0, to: 0, since: 0, foundTime: 0 };
    for (const [position, step] of (vector.steps as Step[]).entries()) {
      const { at = 0, index = 0, next = 0, capture = 0, ends = false, playout = 0 } = step;
      const events = (step.events ?? []).map(({ sequence, id, due }) => ({
        sequence,
        id,
        type: "",
        programTime: due,
        data: null,
      }));
      const check = (actual: unknown, expected: unknown) => assert.deepEqual(actual, expected, `step ${position}`);
      const methods: Record<string, () => void> = {
        wait: () => queue.observeOffline(capture),
        entries: () =>
          check(
            queue.observeEntries(at, { index, captureTime: capture, endsShow: ends, nextSequence: next }, events),
            !step.stale,
          ),
        end: () => queue.observeEnd(at),
        hole: () => {
          const hole = queue.findHole();
          requested = hole ?? requested;
          check(hole ? { from: hole.from, to: hole.to, since: hole.since } : null, step.hole);
        },
        page: () => {
          queue.observeUnknownEnd(requested, events, step.unknown ?? 0);
          queue.observePage(requested, events, next);
        },
        failure: () => queue.observeFailure(at, requested, step.refusal ?? false),
        release: () =>
          check(
            Array.from(queue.release(playout), ({ id }) => id),
            step.ids,
          ),
      };
      (methods[step.do] ?? assert.fail(`unknown step ${step.do}`))();
    }
  });
}
