// Keeps a page up to date. It changes only what differs, so open tables, scroll positions and typed text stay.
"use strict";

const PAUSE = 3000, PATIENCE = 30000;

// Returns the node to show: the old one, brought up to date, or else the fresh one.
function update(old, fresh) {
  if (!old || old.nodeName !== fresh.nodeName || old.id !== fresh.id) return fresh;
  if (old.nodeType !== Node.ELEMENT_NODE) {
    if (old.nodeValue !== fresh.nodeValue) old.nodeValue = fresh.nodeValue;
    return old;
  }
  if (old.nodeName === "FORM") return old;
  for (const {name} of [...old.attributes]) {
    if (name !== "open" && !fresh.hasAttribute(name)) old.removeAttribute(name);
  }
  for (const {name, value} of fresh.attributes) {
    if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  }
  updateChildren(old, fresh);
  return old;
}

// A child with a data-key, such as a run's row, stays that run's wherever it moves. The others are paired in order.
function updateChildren(old, fresh) {
  const olds = [...old.childNodes], keyOf = node => node.dataset?.key;
  const keyed = new Map(olds.filter(keyOf).map(node => [keyOf(node), node]));
  const others = olds.filter(node => !keyOf(node)).values();
  const wanted = new Set([...fresh.childNodes].map(
    node => update(keyOf(node) ? keyed.get(keyOf(node)) : others.next().value, node)));
  olds.filter(node => !wanted.has(node)).forEach(node => node.remove());
  let next = old.firstChild;
  for (const node of wanted) {
    if (node === next) next = next.nextSibling;
    else old.insertBefore(node, next);
  }
}

let shownAt = new Date();

function warn(text) {
  const notice = document.getElementById("stale");
  notice.hidden = !text;
  notice.textContent = text && `${text} This is the page of ${shownAt.toLocaleTimeString()}. Still trying.`;
}

async function refresh() {
  const response = await fetch(location.href, {signal: AbortSignal.timeout(PATIENCE)});
  if (response.status === 401) return location.reload();
  const page = new DOMParser().parseFromString(await response.text(), "text/html");
  const main = document.querySelector("main"), fresh = page.querySelector("main");
  if (!fresh) throw new Error(response.statusText);
  if (response.status === 503 && document.title !== page.title) return warn("The store is not answering.");
  const [shown, signedIn] = [document, page].map(it => it.getElementById("viewer")?.textContent);
  if (signedIn && signedIn !== shown) return location.reload();  // Another tab has signed in as someone else.
  const focused = document.activeElement;
  update(main, fresh);
  if (focused !== document.activeElement && focused?.isConnected) focused.focus({preventScroll: true});  // It has moved.
  document.title = page.title;
  shownAt = new Date();
  warn("");
}

(async () => {
  while (document.querySelector("main").hasAttribute("data-live")) {
    await new Promise(resolve => setTimeout(resolve, PAUSE));
    if (!document.hidden) await refresh().catch(() => warn("This gateway is not answering."));
  }
})();
