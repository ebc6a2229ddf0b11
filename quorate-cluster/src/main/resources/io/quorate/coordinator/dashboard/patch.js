// Updates the document in place. Nodes that stay keep their focus, text selection and scroll position.

const getKey = (node) => `${node.nodeName} ${node.dataset?.key ?? ''}`;

function patchAttributes(current, updated) {
  // The user sets `open`, by expanding a <details> element.
  current.getAttributeNames()
    .filter((name) => name !== 'open' && !updated.hasAttribute(name))
    .forEach((name) => current.removeAttribute(name));
  for (const { name, value } of updated.attributes) {
    if (current.getAttribute(name) !== value) current.setAttribute(name, value);
  }
}

function patchNode(current, updated) {
  if (current.isEqualNode(updated)) return;
  if (current.nodeType === Node.TEXT_NODE) {
    current.data = updated.data;
  } else {
    patchAttributes(current, updated);
    patchChildren(current, updated);
  }
}

const isInUse = (node) => node.contains(document.activeElement) || document.getSelection().containsNode(node, true);

/** Gives `current` the children of `updated`. A child is reused for the next one with the same tag and `data-key`. */
export function patchChildren(current, updated) {
  const unused = Map.groupBy(current.childNodes, getKey);
  const children = [...updated.childNodes].map((child) => {
    const existing = unused.get(getKey(child))?.shift();
    if (existing) patchNode(existing, child);
    return existing ?? child;
  });
  unused.forEach((nodes) => nodes.forEach((node) => node.remove()));
  // Moving a node would clear its focus and selection, so the others move around one that is in use.
  children.forEach((child, index) => {
    while (current.childNodes[index] !== child) {
      const next = current.childNodes[index] ?? null;
      if (child.parentNode === current && isInUse(child)) current.append(next);
      else current.insertBefore(child, next);
    }
  });
}
