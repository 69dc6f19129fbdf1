// Draws status.json, which is a View (view.go). Peers wrote some of its text,
// and peers may lie, so text only ever goes into text nodes and attributes.

const states = ["done", "left", "working", "behind", "slow", "waiting", "postponed", "pinned", "astray", "silent", "rejected", "failed", "differs", "convicted", "unasked"];
const untroubled = ["done", "left", "working"];
const maxRows = 200;

const $ = (id) => document.getElementById(id);
const say = (id, text) => { $(id).textContent = text; };
const count = (n) => n.toLocaleString("en");
const percent = (part) => `${Math.floor(100 * part + 1e-9)}%`;
const shares = (chunks) => chunks / Math.max(view.job.share, 1);

let view = null;
let chosenState = null;
let cells = []; // one for each of view.peers, kept so that a tooltip outlives a redraw

function make(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function shape(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function bytes(n) {
  const power = Math.min(Math.floor(Math.log10(Math.max(n, 1)) / 3), 5);
  return `${Number((n / 1000 ** power).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB", "PB"][power]}`;
}

function duration(seconds) {
  const s = Math.ceil(seconds);
  if (s < 60) return `${s} s`;
  if (s < 3600) return `${Math.floor(s / 60)} min ${s % 60} s`;
  return `${Math.floor(s / 3600)} h ${Math.floor((s % 3600) / 60)} min`;
}

const zoneOf = (peer) => peer.zone ? `${peer.region}/${peer.zone}` : peer.region;
const swatch = (state) => make("i", { className: `cell ${state}` });
const census = (group) => states.filter((s) => group.states[s]).map((s) => `${count(group.states[s])} ${s}`).join(" · ");

function remarks(peer) {
  const said = [];
  if (peer.accused_by) {
    const more = peer.accused_by - peer.accusers.length;
    const who = peer.accusers.join(", ") + (more ? ` and ${count(more)} more` : "");
    said.push(peer.state === "convicted" ? `by ${who}` : `accused by ${who}, who may be lying`);
  }
  if (peer.address) said.push(`${peer.follower ? "follows" : "member"} at ${peer.address}`);
  if (peer.note) said.push(peer.note);
  if (peer.seconds_left) said.push(`${bytes(peer.bytes_per_second)}/s, ${duration(peer.seconds_left)} left`);
  if (peer.suspected_by && peer.state !== "convicted") said.push(`suspected by ${count(peer.suspected_by)}`);
  return said.join("; ");
}

function warn(text) {
  say("warning", text);
  $("warning").hidden = !text;
}

function age(seconds) {
  const [unit, size] = [["days", 86400], ["h", 3600], ["min", 60]].find(([, size]) => seconds >= 2 * size) ?? ["s", 1];
  return `${Math.floor(seconds / size)} ${unit}`;
}

function drawAnswer() {
  const { release, nodes, cost } = view;
  for (const [standing, n] of Object.entries(nodes)) {
    $(standing).querySelector("strong").textContent = count(n);
    $(standing).classList.toggle("some", n > 0);
  }
  if (!view.job) return;
  const notes = view.dataset ? [`of ${view.dataset}`] : [];
  if (view.since) notes.push(release ? `published ${age(view.age_seconds ?? 0)} ago` : `in use for ${age(view.age_seconds ?? 0)}`);
  if (release?.to) notes.push(`only ${release.to} switch to it, and the others stay on ${release.current ?? "no release"}`);
  say("release-title", release ? "Release" : "Version");
  say("release", release?.name ?? view.data_version ?? "–");
  say("release-note", notes.join(", "));
  say("cost", bytes(cost.read_bytes));
  say("cost-note", `from the vault, in ${count(cost.requests)} requests; ${bytes(cost.moved_bytes)} between peers`);
  document.title = `${count(nodes.current)} of ${count(view.size)} current · mete`;
}

function drawFigures() {
  const { job, reads } = view;
  if (!job) {
    warn(view.states.unasked ? "" : view.states.failed || view.states.postponed ? "No peer has begun a job." : "No peer answers. The fleet may not have started, or may have finished and left.");
    return;
  }
  warn(view.doubt ? `Warning: ${view.doubt}.` : view.agreed || view.states.unasked ? "" : "No majority of the roster describes the same job, so all of this is doubtful.");
  const mixed = view.peers_on_other_protocols ? ` · the protocol differs on ${count(view.peers_on_other_protocols)}` : "";
  const following = view.followers ? `, of which ${count(view.followers)} follow` : "";
  say("job", `${bytes(job.bytes)} to ${count(view.size)} peers${following} · ${job.rule} rule · ${count(job.faulty)} may fail, ${count(job.liars)} may lie · job ${job.id}${mixed}`);
  say("digest", view.digest ?? "");

  const done = (view.states.done ?? 0) + (view.states.left ?? 0);
  const busy = ["working", "behind", "slow", "waiting", "failed"].some((s) => view.states[s]);
  say("held", percent(view.part));
  say("held-note", `${count(done)} of ${count(view.size)} peers are done`);
  if (view.last_seconds_left && !view.typical_seconds_left) {
    say("left", duration(view.last_seconds_left));
    say("left-note", "for the last peer that is moving");
  } else if (view.last_seconds_left) {
    say("left", duration(view.typical_seconds_left));
    say("left-note", `median; ${duration(view.last_seconds_left)} for the last`);
  } else {
    say("left", done && !busy ? "Done" : "–");
    say("left-note", done && !busy ? "no peer that answers is still at work" : "no peer is moving");
  }
  say("most", `${shares(reads.most).toFixed(2)} shares`);
  const ofAll = view.followers ? `; ${(shares(reads.most) * view.size / Math.max(view.size - view.followers, 1)).toFixed(1)} shares of the whole fleet` : "";
  say("most-note", `median ${shares(reads.median).toFixed(2)}, against a credit of ${shares(reads.credit).toFixed(2)}${ofAll}`);
  say("bill", count(reads.total));
  say("bill-note", `${Number((100 * reads.total / Math.max(reads.direct, 1)).toPrecision(2))}% of a direct download`);
}

function layOutRegions() {
  const largest = Math.max(...view.zones.map((zone) => zone.size));
  $("regions").style.setProperty("--cell", `${Math.max(4, Math.min(26, Math.floor(230 / Math.sqrt(largest))))}px`);
  cells = view.peers.map((peer) => make("i", { onclick: () => choose(null, peer.name) }));
  $("regions").replaceChildren(...view.zones.map((region) => make("div", { className: "region" },
    make("h3", {}, region.name, make("span")),
    make("div", { className: "bar" }),
    make("div", { className: "cells" }, ...cells.filter((_, i) => zoneOf(view.peers[i]) === region.name)),
    make("p"))));
}

function drawRegions() {
  view.zones.forEach((region, i) => {
    const box = $("regions").children[i];
    box.querySelector("span").textContent = percent(region.part);
    box.querySelector(".bar").style.setProperty("--part", percent(region.part));
    box.querySelector("p").textContent = census(region) + (region.slowest ? ` · slowest ${region.slowest}, at ${percent(region.slowest_part ?? 0)}` : "");
  });
  view.peers.forEach((peer, i) => {
    cells[i].className = `cell ${peer.state}`;
    cells[i].title = `${peer.name}: ${peer.state}${peer.counted ? `, ${percent(peer.part)}` : ""}\n${remarks(peer)}`;
    cells[i].style.setProperty("--part", percent(peer.part));
  });
}

function choose(state, search) {
  chosenState = state;
  $("search").value = search;
  drawPeers();
}

// The buttons are made once, so that a redraw cannot swallow a click or the focus.
const buttons = states.map((state) => make("button",
  { name: state, hidden: true, onclick: () => choose(chosenState === state ? null : state, "") }, swatch(state), ""));

function drawPeers() {
  for (const button of buttons) {
    const n = view.states[button.name] ?? 0;
    button.hidden = !n && button.name !== chosenState;
    button.lastChild.textContent = `${count(n)} ${button.name}`;
    button.ariaPressed = button.name === chosenState;
  }
  const search = $("search").value.trim().toLowerCase();
  const filtered = search || chosenState;
  const wanted = (peer) => filtered
    ? (!chosenState || peer.state === chosenState) && `${peer.name} ${zoneOf(peer)} ${peer.address ?? ""}`.toLowerCase().includes(search)
    : peer.accused_by || peer.behind || !untroubled.includes(peer.state);

  // The states take turns, worst first, so that 300 silent peers don't bury a slow one.
  const turns = {};
  const rows = view.peers.filter(wanted).sort((a, b) => a.part - b.part)
    .map((peer) => ({ peer, turn: Math.floor((turns[peer.state] = (turns[peer.state] ?? -1) + 1) / 3) }))
    .sort((a, b) => a.turn - b.turn || states.indexOf(b.peer.state) - states.indexOf(a.peer.state));

  say("list-title", filtered ? "Peers" : "Peers that need attention");
  $("peers").replaceChildren(...rows.slice(0, maxRows).map(({ peer }) => make("tr", {},
    make("td", { title: `mete ${peer.version ?? "of an unknown version"}, ${peer.links} links` }, peer.name),
    make("td", {}, zoneOf(peer)),
    make("td", {}, swatch(peer.state), peer.state),
    make("td", { className: "number" }, peer.counted ? percent(peer.part) : "–"),
    make("td", { className: "number" }, peer.counted ? shares(peer.reads).toFixed(2) : "–"),
    make("td", {}, remarks(peer)))));
  say("more", rows.length > maxRows ? `and ${count(rows.length - maxRows)} more` : rows.length ? "" : "None.");
}

function drawReads() {
  const left = 14, width = 332, top = 34, base = 186, bins = 40;
  const credit = shares(view.reads.credit);
  // The last bar takes all beyond it, so that one wild claim cannot flatten the chart.
  const span = 1.15 * Math.max(1, credit, Math.min(shares(view.reads.most), 4 * credit));
  const x = (value) => left + width * value / span;
  const heights = new Array(bins).fill(0);
  for (const peer of view.peers) {
    if (peer.counted && !peer.follower) heights[Math.min(bins - 1, Math.floor(bins * shares(peer.reads) / span))]++;
  }
  const tallest = Math.max(1, ...heights);
  const bars = heights.map((n, i) => {
    const height = n && Math.max(2, (base - top) * n / tallest), from = i * span / bins;
    return shape("rect", { x: x(from), y: base - height, width: width / bins - 1, height, class: from > credit ? "over" : "" },
      shape("title", {}, `${count(n)} peers have read about ${from.toFixed(2)} shares`));
  });
  const mark = (value, label, y) => [
    shape("line", { class: "mark", x1: x(value), x2: x(value), y1: y + 4, y2: base }), shape("text", { x: Math.max(x(value), 26), y }, label)];
  const unit = 10 ** Math.floor(Math.log10(span / 2));
  const step = [0.5, 1, 2, 5].map((m) => m * unit).find((s) => span / s <= 6);
  const ticks = Array.from({ length: Math.floor(span / step) + 1 }, (_, i) =>
    shape("text", { x: x(i * step), y: base + 14 }, Number((i * step).toPrecision(3))));
  $("reads").replaceChildren(...bars, ...ticks, ...mark(1, "one share", 24), ...mark(credit, "credit", 11),
    shape("line", { x1: left, x2: left + width, y1: base, y2: base }),
    shape("text", { x: left + width / 2, y: base + 30 }, "peers, by shares read from the vault"));
  say("reads-note", `A share is ${count(Math.round(view.job.share))} chunks. A peer may spend its credit on suspicion alone; beyond that, only its own progress permits a read.`);
}

async function refresh() {
  let next;
  try {
    next = await (await fetch("status.json", { signal: AbortSignal.timeout(15000) })).json();
  } catch {
    warn("mete no longer serves this page. This is the last that it showed.");
  }
  setTimeout(refresh, Math.max(1000, (next?.size ?? 0) / 3));
  document.body.classList.toggle("stale", !next);
  if (!next) return;

  const roster = (v) => v?.peers.map((p) => `${p.name} ${zoneOf(p)}`).join();
  const sameRoster = roster(view) === roster(next);
  view = next;
  if (!sameRoster) layOutRegions();
  drawAnswer();
  drawFigures();
  drawRegions();
  drawPeers();
  if (view.job) drawReads();
}

$("states").append(...buttons);
$("search").oninput = () => view && drawPeers();
refresh();
