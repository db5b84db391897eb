// Element constructors. Strings become text nodes, so no name is ever parsed as markup.

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

// Makes the children of parent equal to nodes, and leaves equal ones in place, so that
// a text selection, the focus and an opened <details> survive an update.
export function updateChildren(parent, nodes) {
  nodes.forEach((node, index) => {
    const old = parent.childNodes[index];
    if (!old) parent.append(node);
    else if (old.nodeName !== node.nodeName) old.replaceWith(node);
    else if (old.nodeType === Node.TEXT_NODE) {
      if (old.data !== node.data) old.data = node.data;
    } else {
      old.className = node.className;
      if (old.style.cssText !== node.style.cssText) old.style.cssText = node.style.cssText;
      updateChildren(old, [...node.childNodes]);
    }
  });
  while (parent.childNodes.length > nodes.length) parent.lastChild.remove();
}

export function updateText(element, text) {
  updateChildren(element, [document.createTextNode(text)]);
}

export function createSwatch(color) {
  const swatch = createElement("span", "swatch");
  swatch.style.background = color;
  return swatch;
}

export function formatNumber(value) {
  const number = Number(value);
  return number.toLocaleString("en-US", { maximumFractionDigits: number < 100 ? 1 : 0 });
}

export function formatTime(milliseconds) {
  return new Date(milliseconds).toLocaleTimeString("en-GB");
}
