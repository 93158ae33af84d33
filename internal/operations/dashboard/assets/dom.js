// @ts-check
// Element construction. Strings become text nodes, and are never parsed as markup.

/**
 * @param {string} tag
 * @param {string} className
 * @param {...(Node|string)} children
 * @returns {HTMLElement}
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {string} tag
 * @param {Record<string, string|number>} attributes
 * @param {...(Node|string)} children
 * @returns {SVGElement}
 */
export function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.append(...children);
  return shape;
}

/**
 * @param {string} selector
 * @returns {HTMLElement}
 */
export function findElement(selector) {
  return /** @type {HTMLElement} */ (document.querySelector(selector));
}

/** @type {(node: Node) => string} */
const getKey = (node) => (node instanceof HTMLElement ? `${node.tagName} ${node.className} ${node.title} ${node.dataset.key}` : node.nodeName);

/**
 * Makes the children of parent equal to the given ones. A node that has a counterpart, by
 * tag, class, title and data-key, stays in the page, so that a selection in it survives a poll.
 * @param {Node} parent
 * @param {Node[]} children
 * @returns {void}
 */
function patchChildren(parent, children) {
  const remaining = [...parent.childNodes];
  for (const child of children) {
    const index = remaining.findIndex((old) => getKey(old) === getKey(child));
    if (index < 0) {
      parent.insertBefore(child, remaining[0] ?? null);
      continue;
    }
    for (const skipped of remaining.splice(0, index)) skipped.remove();
    const kept = /** @type {Node} */ (remaining.shift());
    if (kept.nodeValue !== child.nodeValue) kept.nodeValue = child.nodeValue;
    patchChildren(kept, [...child.childNodes]);
  }
  for (const old of remaining) old.remove();
}

/** @type {(selector: string, children: Node[]) => void} */
export const updateChildren = (selector, children) => patchChildren(findElement(selector), children);
