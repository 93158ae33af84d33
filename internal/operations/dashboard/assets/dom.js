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

/**
 * Replaces the children only if they differ, so that a selection survives a poll.
 * @param {string} selector
 * @param {Element[]} children
 * @returns {void}
 */
export function updateChildren(selector, children) {
  const parent = findElement(selector);
  const isCurrent = parent.children.length === children.length && children.every((child, index) => child.isEqualNode(parent.children[index]));
  if (!isCurrent) parent.replaceChildren(...children);
}
