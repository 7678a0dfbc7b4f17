//! A query's tree, as PostgreSQL prints it under `debug_print_rewritten`. Names are resolved in it,
//! and views and row policies are spelled out.
//!
//! Invariant: a text that could be read in two ways is refused. A field's value is taken by its
//! place, so no name of a user's can pass for a field.

/// Deeper trees are refused, since they are walked by recursion on a session's stack.
const MAX_DEPTH: usize = 200;
/// PostgreSQL breaks lines at a space, unless it finds none in this many bytes.
const LINE: usize = 78;

/// Such as `{VAR :varno 1 :varattno 2}`.
pub struct Node<'t> {
    pub kind: &'t str,
    pub fields: Vec<(&'t str, Item<'t>)>,
}

pub enum Item<'t> {
    Word(&'t str),
    Node(Node<'t>),
    List(Vec<Item<'t>>),
    /// A constant, as the server has it in memory.
    Datum(Vec<u8>),
}

impl<'t> Item<'t> {
    /// Itself if it is a node, or those in its lists.
    pub fn nodes(&self) -> Vec<&Node<'t>> {
        match self {
            Item::Node(node) => vec![node],
            Item::List(items) => items.iter().flat_map(Item::nodes).collect(),
            Item::Word(_) | Item::Datum(_) => Vec::new(),
        }
    }
}

impl<'t> Node<'t> {
    /// `None` unless `text` is a list of one query.
    pub fn parse(text: &'t str) -> Option<Node<'t>> {
        if text.lines().any(|line| line.len() >= LINE && !line.trim_start().contains(' ')) {
            return None;
        }
        let mut tokens = Tokens(text);
        let Item::List(mut items) = tokens.next().and_then(|first| tokens.item(first, 0))? else {
            return None;
        };
        match (items.pop()?, items.is_empty(), tokens.next()) {
            (Item::Node(node @ Node { kind: "QUERY", .. }), true, None) => Some(node),
            _ => None,
        }
    }

    fn field(&self, name: &str) -> Option<&Item<'t>> {
        self.fields.iter().find(|field| field.0 == name).map(|field| &field.1)
    }

    /// As it is printed, with its escapes.
    pub fn word(&self, name: &str) -> Option<&'t str> {
        if let Item::Word(word) = self.field(name)? { Some(word) } else { None }
    }

    pub fn is(&self, name: &str, word: &str) -> bool {
        self.word(name) == Some(word)
    }

    pub fn lacks(&self, name: &str) -> bool {
        self.is(name, "<>")
    }

    /// `None` for a negative one too.
    pub fn number(&self, name: &str) -> Option<u32> {
        self.word(name)?.parse().ok()
    }

    /// Those in a list.
    pub fn numbers(&self, name: &str) -> Vec<u32> {
        let Some(Item::List(items)) = self.field(name) else { return Vec::new() };
        let number =
            |item: &Item| if let Item::Word(word) = item { word.parse().ok() } else { None };
        items.iter().filter_map(number).collect()
    }

    pub fn child(&self, name: &str) -> Option<&Node<'t>> {
        if let Item::Node(node) = self.field(name)? { Some(node) } else { None }
    }

    pub fn children(&self, name: &str) -> Vec<&Node<'t>> {
        self.field(name).map(Item::nodes).unwrap_or_default()
    }

    /// Counting from one, as the tree does.
    pub fn nth(&self, name: &str, place: u32) -> Option<&Node<'t>> {
        self.children(name).get((place as usize).checked_sub(1)?).copied()
    }

    /// The table that it scans, if it is such an entry of a query's `FROM`.
    pub fn table(&self) -> Option<u32> {
        self.number("relid").filter(|_| self.is("rtekind", "0") && !self.is("relkind", "v"))
    }

    /// Of a constant that is not null. The server must be little-endian.
    pub fn datum(&self) -> Option<&[u8]> {
        if let Item::Datum(bytes) = self.field("constvalue")? { Some(bytes) } else { None }
    }

    /// The same for one of a string type.
    pub fn text(&self) -> Option<&str> {
        let (header, text) = self.datum()?.split_first_chunk()?;
        let is_plain = u32::from_le_bytes(*header) as usize == (4 + text.len()) << 2;
        str::from_utf8(text).ok().filter(|_| is_plain)
    }
}

struct Tokens<'t>(&'t str);

impl<'t> Tokens<'t> {
    fn next(&mut self) -> Option<&'t str> {
        let rest = self.0.trim_start_matches([' ', '\n']);
        let mut end = 0;
        while let Some(byte) = rest.as_bytes().get(end).filter(|it| !b" \n(){}".contains(it)) {
            end += 1 + usize::from(*byte == b'\\');
        }
        let (token, rest) = rest.split_at_checked(end.max(1))?;
        self.0 = rest;
        Some(token)
    }

    /// Reads up to and including `end`.
    fn until<T>(
        &mut self,
        end: &str,
        mut read: impl FnMut(&mut Self, &'t str) -> Option<T>,
    ) -> Option<Vec<T>> {
        let mut all = Vec::new();
        loop {
            match self.next()? {
                token if token == end => return Some(all),
                token => all.push(read(self, token)?),
            }
        }
    }

    fn item(&mut self, first: &'t str, depth: usize) -> Option<Item<'t>> {
        match first {
            _ if depth > MAX_DEPTH => None,
            "(" => self.until(")", |tokens, first| tokens.item(first, depth + 1)).map(Item::List),
            "{" => {
                let kind = self.next()?;
                let fields = self.until("}", |tokens, name| tokens.field(name, depth + 1))?;
                Some(Item::Node(Node { kind, fields }))
            }
            ")" | "}" => None,
            word => Some(Item::Word(word)),
        }
    }

    fn field(&mut self, name: &'t str, depth: usize) -> Option<(&'t str, Item<'t>)> {
        let (name, first) = (name.strip_prefix(':')?, self.next()?);
        if name != "constvalue" || first == "<>" {
            return Some((name, self.item(first, depth)?));
        }
        self.next().filter(|token| *token == "[")?;
        // A `char` is signed on some machines.
        let bytes = self.until("]", |_, byte| Some(byte.parse::<i16>().ok()? as u8))?;
        Some((name, Item::Datum(bytes)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_users_name_is_never_taken_for_structure() {
        let text = "({QUERY :resname :relid :alias x\\ \\}\\\n:relid\\ 9 :relid\n7 \
                    :args ({CONST :constvalue 6 [ 24 0 0 0 -61 169 ]})})";
        let query = Node::parse(text).unwrap();
        assert_eq!(query.number("relid"), Some(7));
        assert_eq!(query.nth("args", 1).unwrap().text(), Some("é"));
        let broken = format!("({{QUERY :alias\na{}\\\n{{ :relid 7}})", "\\{".repeat(38));
        assert!(Node::parse(&broken).is_none());
        assert!(Node::parse(&"(".repeat(1 << 20)).is_none());
    }
}
