import assert from "node:assert/strict";
import { test } from "node:test";
import { describeEventData } from "../watch/event-list.js";

test("a name cannot reverse or move the amount", () => {
  assert.equal(describeEventData({ name: "\u2069\u202eevil", amount: 1250 }), "name: evil, amount: 1250");
  assert.equal(describeEventData({ "\u05e9\n\u05dd": 7, amount: 1250 }), "\u2068\u05e9 \u05dd\u2069: 7, amount: 1250");
});
