// The HTML. Whatever is put into an `html` template is escaped, unless it is one itself.

class Markup extends String {}

const escape = (value) =>
  Array.isArray(value) ? value.map(escape).join("")
  : value instanceof Markup ? value
  : String(value ?? "").replace(/[&<>"']/g, (mark) => `&#${mark.charCodeAt(0)};`);

const html = (parts, ...values) => new Markup(String.raw({ raw: parts }, ...values.map(escape)));

const form = (action, field, hint, button) => html`
  <form method="post" action="${action}"><input name="${field}" placeholder="${hint}" required> <button>${button}</button></form>`;

const heading = ({ id, title, author, votes }) => html`
  <article id="thread-${id}">
    <form method="post" action="/threads/${id}/votes"><button aria-label="Vote">▲ <span class="votes">${votes}</span></button></form>
    <a href="/threads/${id}">${title}</a> <small class="author">${author}</small>
  </article>`;

const liveVotes = html`
  <script>
    new EventSource("/live" + location.pathname).onmessage = ({ data }) => {
      for (const [id, votes] of JSON.parse(data)) document.querySelector("#thread-" + id + " .votes")?.replaceChildren(votes);
    };
  </script>`;

export const threads = (title, rows) => html`
  <h1>${title}</h1>
  ${rows.length ? rows.map(heading) : html`<p>Nothing yet. Follow someone from one of their threads.`}
  ${form("/threads", "title", "Start a thread", "Post")}
  ${liveVotes}`;

export const thread = (row, comments) => html`
  ${heading(row)}
  <form method="post" action="/users/${row.author_id}/followers"><button>Follow ${row.author}</button></form>
  ${form(`/threads/${row.id}/comments`, "body", "Add a comment", "Comment")}
  ${comments.map(({ author, body }) => html`<p class="comment"><small>${author}</small> ${body}</p>`)}
  ${liveVotes}`;

export const problem = (message) => html`<p>${message} <a href="/">Back to the front page</a>`;

export const frame = (page, me) => String(html`<!doctype html>
  <meta name="viewport" content="width=device-width, initial-scale=1">
  <title>Quillhouse</title>
  <link rel="icon" href="data:,">
  <style>
    body { max-width: 44rem; margin: 1rem auto; padding: 0 1rem; font: 16px/1.5 Georgia, serif; background: #fbf8f1; color: #2b2620 }
    nav, article { display: flex; flex-wrap: wrap; align-items: baseline; gap: .8rem }
    nav { border-bottom: 2px solid #8c3b1c }
    nav form { margin-left: auto }
    form { margin: .4rem 0 }
    a { color: #8c3b1c; text-decoration: none }
    small { color: #7b7266 }
  </style>
  <nav>
    <a href="/"><b>Quillhouse</b></a> <a href="/feed">Feed</a>
    ${me ? form("/rename", "name", me.name, "Rename") : form("/sign-in", "name", "Any name", "Sign in")}
  </nav>
  ${page}`);
