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
